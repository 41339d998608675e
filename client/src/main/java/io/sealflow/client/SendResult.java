package io.sealflow.client;

import java.util.List;

/**
 * The durable outcome of a batch: every row that is not in {@code refusals} is saved.
 *
 * @param refusals in row order
 */
public record SendResult(long firstSequence, long lastSequence, List<Refusal> refusals) {
  /**
   * A row that is not saved, or, with {@code OUTCOME_UNKNOWN}, a retry that may not be.
   *
   * @param isConflict whether the row, or one that shares its checksum, differs from the saved
   *     event
   */
  public record Refusal(
      int row, long sequence, ProducerException.Code code, String message, boolean isConflict) {
    public Refusal(int row, long sequence, ProducerException.Code code, String message) {
      this(row, sequence, code, message, code == ProducerException.Code.SEQUENCE_CONFLICT);
    }
  }
}
