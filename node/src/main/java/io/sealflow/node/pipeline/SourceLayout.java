package io.sealflow.node.pipeline;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.EncodedBatch;

/**
 * Brings the stored batches of a source into the column order of a plan. Fields that a replacement
 * adds are stored last, and producers that opened before it do not send them.
 */
final class SourceLayout {
  private final Schema planned;
  private final int[] storedColumns;
  private final boolean hasSameOrder;

  SourceLayout(Schema stored, Schema planned) {
    this.planned = planned;
    storedColumns = planned.getNames().stream().mapToInt(stored::requireIndex).toArray();
    hasSameOrder = stored.getNames().equals(planned.getNames());
  }

  byte[] convertBatch(byte[] batch) {
    return hasSameOrder && EncodedBatch.readColumnCount(batch) == planned.size()
        ? batch
        : EncodedBatch.selectColumns(batch, storedColumns, planned);
  }
}
