package io.sealflow.node.pipeline;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.EncodedBatch;

/**
 * Brings the stored batches of a source into the column order of a plan. Fields that a replacement
 * adds are stored last, and producers that opened before it do not send them.
 */
public final class SourceLayout {
  private final Schema planned;
  private final int[] storedColumns;
  private final boolean hasSameOrder;

  /** A field of {@code planned} that {@code stored} lacks is null. */
  public SourceLayout(Schema stored, Schema planned) {
    this.planned = planned;
    storedColumns =
        planned.getNames().stream()
            .mapToInt(stored::indexOf)
            .map(index -> index < 0 ? stored.size() : index)
            .toArray();
    hasSameOrder = stored.getNames().equals(planned.getNames());
  }

  public byte[] convertBatch(byte[] batch) {
    return hasSameOrder && EncodedBatch.readColumnCount(batch) == planned.size()
        ? batch
        : EncodedBatch.selectColumns(batch, storedColumns, planned);
  }
}
