package io.sealflow.client;

import java.util.ArrayList;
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

  /**
   * Returns the result of a batch of these {@code rowCount} rows and then those of {@code next}.
   */
  public SendResult append(SendResult next, int rowCount) {
    List<Refusal> joined = new ArrayList<>(refusals);
    for (Refusal refusal : next.refusals) {
      joined.add(
          new Refusal(
              refusal.row + rowCount,
              refusal.sequence,
              refusal.code,
              refusal.message,
              refusal.isConflict));
    }
    return new SendResult(firstSequence, next.lastSequence, joined);
  }
}
