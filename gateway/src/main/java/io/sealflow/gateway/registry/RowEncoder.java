package io.sealflow.gateway.registry;

import io.sealflow.protocol.batch.Batch;
import java.io.IOException;

/** Turns the rows of one schema into Kafka values. */
public interface RowEncoder {
  byte[] encodeRow(Batch rows, int row) throws IOException;
}
