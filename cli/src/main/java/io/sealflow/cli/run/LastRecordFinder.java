package io.sealflow.cli.run;

import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.model.text.InputSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/** Finds where the incomplete last record of a file starts. A quoted CSV cell may span lines. */
final class LastRecordFinder {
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
      collectStartLines(prefix, schema, startLines);
    } catch (InputFormatException _) {
      // Sending the file reports this failure, and saves no record that follows it.
      return lineBreakCount;
    }
    return startLines.getCount() == 0 ? lineBreakCount : startLines.getMax() - 1;
  }

  /** Returns whether {@code prefix} has a record that appended bytes cannot continue. */
  static boolean hasCompleteRecord(FileSummary prefix, InputSchema schema) throws IOException {
    LongSummaryStatistics startLines = new LongSummaryStatistics();
    try {
      collectStartLines(prefix, schema, startLines);
    } catch (InputFormatException _) {
      return startLines.getCount() > 0;
    }
    return startLines.getCount() > (prefix.getContents().endsWithLineBreak() ? 0 : 1);
  }

  private static void collectStartLines(
      FileSummary prefix, InputSchema schema, LongSummaryStatistics startLines) throws IOException {
    RecordInput.readRecords(
        new VerifiedFileStream(prefix, true),
        schema,
        rows -> {
          Arrays.stream(rows.lines()).forEach(startLines);
          rows.rejections().forEach(rejection -> startLines.accept(rejection.line()));
        });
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
