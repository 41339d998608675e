package io.sealflow.gateway.http;

import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.format.ParsedRows;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.topology.Source;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The records of a request. The whole body is parsed first, so that nothing of an unreadable body
 * is saved. Records that are too large to keep in decoded form are parsed again while they are
 * sent.
 */
final class EventsBody {
  private static final int MAX_RECORD_COUNT = 100_000;
  private static final long MAX_DECODED_BYTES = 16 << 20;

  /** A value and its null flag, in the parser's columns and in their copies. */
  private static final int BYTES_PER_VALUE = 24;

  private static final int BYTES_PER_REJECTION = 640;
  private static final int DECODED_BYTES_PER_BODY_BYTE = 3;

  private final Request request;
  private final InputSchema schema;
  private final List<ParsedRows> batches = new ArrayList<>();
  private final BitSet parsedLines = new BitSet();
  private long firstRecordLine = Long.MAX_VALUE;
  private int recordCount;
  private long decodedBytes;
  private long unacknowledgedBytes;

  EventsBody(Request request, InputSchema schema) throws IOException {
    this.request = request;
    this.schema = schema;
    RecordInput.readRecords(request.openBody(), schema, this::addRows);
  }

  /** Returns about the most memory that the decoded records and their rejections take. */
  static long estimateBytes(Request request, Source source) {
    long lineCount = Math.max(request.countBodyBytes('\n'), request.countBodyBytes('\r')) + 1L;
    long recordCount = Math.min(lineCount, MAX_RECORD_COUNT);
    long valueBytes =
        recordCount * source.schema().size() * BYTES_PER_VALUE
            + (long) request.getBodyLength() * DECODED_BYTES_PER_BODY_BYTE;
    return recordCount * BYTES_PER_REJECTION + Math.min(valueBytes, 3 * MAX_DECODED_BYTES);
  }

  /** Parses the body again if {@code newSchema} differs from its schema. */
  EventsBody withSchema(InputSchema newSchema) throws IOException {
    return newSchema.equals(schema) ? this : new EventsBody(request, newSchema);
  }

  /** Returns whether a well-formed record starts on {@code line}. */
  boolean hasParsedRecord(long line) {
    return parsedLines.get(Math.toIntExact(line));
  }

  /** Returns the line of the last well-formed record, or -1. */
  long getLastParsedLine() {
    return parsedLines.length() - 1L;
  }

  /** Returns the first line that is no part of a CSV header. */
  long getFirstDataLine() throws IOException {
    try (InputStream body = request.openBody()) {
      int next = body.read();
      // Skips white space and a byte order mark.
      while (Character.isWhitespace(next) || next > Byte.MAX_VALUE) {
        next = body.read();
      }
      return next == '{' ? 1 : firstRecordLine;
    }
  }

  /**
   * Returns whether {@code matcher} holds for a batch of the records after {@code lineCount} lines.
   */
  boolean hasRowsAfter(long lineCount, Predicate<Batch> matcher) throws IOException {
    AtomicBoolean isFound = new AtomicBoolean();
    Consumer<ParsedRows> search =
        rows -> isFound.compareAndSet(false, matcher.test(rows.skipLines(lineCount).batch()));
    if (decodedBytes <= MAX_DECODED_BYTES) {
      batches.forEach(search);
    } else {
      RecordInput.readRecords(request.openBody(), schema, search);
    }
    return isFound.get();
  }

  /** Sends all records, and waits for their outcomes. */
  void sendRecords(RecordSender sender) throws IOException {
    if (decodedBytes <= MAX_DECODED_BYTES) {
      batches.forEach(sender);
    } else {
      unacknowledgedBytes = 0;
      RecordInput.readRecords(request.openBody(), schema, rows -> sendRows(sender, rows));
    }
    sender.awaitOutcomes();
  }

  private void addRows(ParsedRows rows) {
    recordCount += rows.lines().length + rows.rejections().size();
    if (recordCount > MAX_RECORD_COUNT) {
      throw new HttpFailure(
          413, "BODY_TOO_LARGE", "the body exceeds the limit of " + MAX_RECORD_COUNT + " records");
    }
    Arrays.stream(rows.lines()).forEach(line -> parsedLines.set(Math.toIntExact(line)));
    LongStream.concat(
            Arrays.stream(rows.lines()).limit(1),
            rows.rejections().stream().mapToLong(ParsedRows.Rejection::line))
        .forEach(line -> firstRecordLine = Math.min(firstRecordLine, line));
    decodedBytes += rows.getRetainedBytes();
    batches.add(rows);
    if (decodedBytes > MAX_DECODED_BYTES) {
      batches.clear();
    }
  }

  private void sendRows(RecordSender sender, ParsedRows rows) {
    sender.accept(rows);
    unacknowledgedBytes += rows.getRetainedBytes();
    if (unacknowledgedBytes > MAX_DECODED_BYTES) {
      sender.awaitOutcomes();
      unacknowledgedBytes = 0;
    }
  }
}
