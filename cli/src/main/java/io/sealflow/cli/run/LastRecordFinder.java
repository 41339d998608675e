package io.sealflow.cli.run;

import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.metadata.KnownFiles.Contents;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.LongAdder;

/** Finds where the incomplete last record of a file starts. A quoted CSV cell may span lines. */
final class LastRecordFinder {
  private static final int MAX_INSPECTED_BYTES = 16 << 20;

  private LastRecordFinder() {}

  /** Returns the number of lines before that record. {@code prefix} ends within a line. */
  static long countEarlierLines(FileSummary prefix, InputSchema schema) throws IOException {
    long lineBreakCount = FilePrefixes.countLineBreaks(prefix);
    // Only a line with a closing quote can end a record that has started on an earlier one.
    if (!hasQuoteInLastLine(prefix)) {
      return lineBreakCount;
    }
    LongSummaryStatistics startLines = new LongSummaryStatistics();
    try {
      RecordInput.readRecords(
          new VerifiedFileStream(prefix, true),
          schema,
          rows -> {
            Arrays.stream(rows.lines()).forEach(startLines);
            rows.rejections().forEach(rejection -> startLines.accept(rejection.line()));
          });
    } catch (InputFormatException _) {
      // Sending the file reports this failure, and saves no record that follows it.
      return lineBreakCount;
    }
    return startLines.getCount() == 0 ? lineBreakCount : startLines.getMax() - 1;
  }

  /**
   * Returns whether {@code prefix} starts with lines that hold a well-formed record. A rejected
   * line identifies no file, because it may be part of a common header.
   */
  static boolean hasCompleteRecord(FileSummary prefix, InputSchema schema) throws IOException {
    byte[] bytes;
    try (var input = new VerifiedFileStream(prefix, true)) {
      bytes = input.readNBytes(MAX_INSPECTED_BYTES);
    }
    int length = bytes.length;
    while (length > 0 && !Contents.isLineBreak(bytes[length - 1])) {
      length--;
    }
    LongAdder rowCount = new LongAdder();
    try {
      RecordInput.readRecords(
          new ByteArrayInputStream(bytes, 0, length),
          schema,
          rows -> rowCount.add(rows.lines().length));
    } catch (InputFormatException _) {
      // The records before the failure are complete.
    }
    return rowCount.sum() > 0;
  }

  private static boolean hasQuoteInLastLine(FileSummary prefix) throws IOException {
    try (FileChannel channel = FileChannel.open(prefix.path())) {
      for (long position = prefix.size() - 1; position >= 0; position--) {
        int value = FileSummary.readByte(channel, position);
        if (value == '"' || value == '\n' || value == '\r') {
          return value == '"';
        }
      }
    }
    return false;
  }
}
