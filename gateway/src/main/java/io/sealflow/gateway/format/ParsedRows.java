package io.sealflow.gateway.format;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive records of a text input.
 *
 * @param lines for each row of {@code batch}, the line on which it starts, from 1
 * @param rejections the records that are malformed, and therefore not in {@code batch}
 */
public record ParsedRows(Batch batch, long[] lines, List<Rejection> rejections) {
  /** A record that is not saved. */
  public record Rejection(long line, String code, String reason) {}

  private static final int STRING_OVERHEAD_BYTES = 48;

  /** Returns about how much memory the batch takes. */
  public long getRetainedBytes() {
    long stringCount =
        batch.columns().stream().mapToLong(column -> column.dictionary().length).sum();
    return BatchSizes.getRetainedBytes(batch) + stringCount * STRING_OVERHEAD_BYTES;
  }

  /** Returns the same records with {@code lineCount} added to every line number. */
  ParsedRows shiftLines(long lineCount) {
    return new ParsedRows(
        batch,
        Arrays.stream(lines).map(line -> line + lineCount).toArray(),
        rejections.stream()
            .map(entry -> new Rejection(entry.line + lineCount, entry.code, entry.reason))
            .toList());
  }
}
