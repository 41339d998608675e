package io.sealflow.gateway.format;

import io.sealflow.model.text.InputSchema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses an input in parallel, in blocks of whole lines, for as long as a block is available
 * without waiting. The consumer gets the records in input order, on the calling thread.
 *
 * <p>A block that starts at a record boundary and parses without an error also ends at one. From
 * the first block that fails, as when it ends inside a quoted cell, one thread parses the rest.
 */
final class BlockReader {
  /** Below {@link RecordInput#MAX_RECORD_LENGTH}, so that no block holds an overlong record. */
  static final int BLOCK_BYTES = 1 << 19;

  private static final int MAX_PENDING_BLOCKS =
      Math.min(16, Runtime.getRuntime().availableProcessors());

  /** Sparse records of a wide source exceed this, and are then parsed one batch at a time. */
  private static final long MAX_DECODED_BLOCK_BYTES = 16L * BLOCK_BYTES;

  /** Line numbers in {@code rows} count from the start of the block. */
  private record ParsedBlock(
      RecordInput.Syntax syntax, List<ParsedRows> rows, long lineCount, long recordCount) {}

  private record Block(byte[] bytes, int length, CompletableFuture<@Nullable ParsedBlock> result) {}

  private final InputStream input;
  private final InputSchema schema;
  private final Consumer<ParsedRows> consumer;
  private final RowAssembler assembler;
  private final Queue<Block> pendingBlocks = new ArrayDeque<>();
  private byte[] partialLine = new byte[0];
  private RecordInput.@Nullable Syntax syntax;
  private long lineCount;

  BlockReader(InputStream input, InputSchema schema, Consumer<ParsedRows> consumer) {
    this.input = input;
    this.schema = schema;
    this.consumer = consumer;
    assembler = new RowAssembler(schema, consumer);
  }

  void readRecords() throws IOException {
    do {
      // The first block determines the syntax of the others.
      int maxCount = syntax == null ? 1 : MAX_PENDING_BLOCKS;
      while (pendingBlocks.size() < maxCount && input.available() >= BLOCK_BYTES) {
        submitBlock();
      }
    } while (!pendingBlocks.isEmpty() && deliverBlock());
    ByteArrayOutputStream unparsed = new ByteArrayOutputStream();
    pendingBlocks.forEach(block -> unparsed.write(block.bytes, 0, block.length));
    unparsed.writeBytes(partialLine);
    PushbackInputStream rest = new PushbackInputStream(input, unparsed.size() + 1);
    rest.unread(unparsed.toByteArray());
    RecordInput.readPart(rest, assembler, syntax, lineCount);
  }

  private void submitBlock() throws IOException {
    byte[] bytes = Arrays.copyOf(partialLine, BLOCK_BYTES);
    int readEnd =
        partialLine.length
            + input.readNBytes(bytes, partialLine.length, BLOCK_BYTES - partialLine.length);
    int length = findLastLineEnd(bytes, readEnd);
    partialLine = Arrays.copyOfRange(bytes, length, readEnd);
    RecordInput.Syntax knownSyntax = syntax;
    pendingBlocks.add(
        new Block(
            bytes,
            length,
            CompletableFuture.supplyAsync(
                () -> length == 0 ? null : parseBlock(bytes, length, knownSyntax))));
  }

  /** Returns false if the oldest block could not be parsed by itself. */
  private boolean deliverBlock() {
    ParsedBlock block = pendingBlocks.element().result.join();
    if (block == null) {
      return false;
    }
    pendingBlocks.remove();
    block.rows.forEach(rows -> consumer.accept(rows.shiftLines(lineCount)));
    syntax = block.syntax;
    lineCount += block.lineCount;
    assembler.skipRecords(block.recordCount);
    return true;
  }

  private @Nullable ParsedBlock parseBlock(
      byte[] bytes, int length, RecordInput.@Nullable Syntax knownSyntax) {
    List<ParsedRows> rows = new ArrayList<>();
    RowAssembler blockAssembler =
        new RowAssembler(
            schema,
            batch -> {
              rows.add(batch);
              if (rows.stream().mapToLong(ParsedRows::getRetainedBytes).sum()
                  > MAX_DECODED_BLOCK_BYTES) {
                throw new InputFormatException(
                    "the decoded block exceeds " + MAX_DECODED_BLOCK_BYTES + " bytes");
              }
            });
    try {
      RecordInput.Syntax blockSyntax =
          RecordInput.readPart(
              new ByteArrayInputStream(bytes, 0, length), blockAssembler, knownSyntax, 0);
      return blockSyntax == null
          ? null
          : new ParsedBlock(
              blockSyntax, rows, countLines(bytes, length), blockAssembler.getRecordCount());
    } catch (IOException | InputFormatException reportedBySequentialParse) {
      return null;
    }
  }

  private static int findLastLineEnd(byte[] bytes, int length) {
    int end = length;
    while (end > 0 && bytes[end - 1] != '\n') {
      end--;
    }
    return end;
  }

  /** Counts LF, CR and CR LF, as the parsers do. The last byte is LF. */
  private static int countLines(byte[] bytes, int length) {
    int count = 0;
    for (int index = 0; index < length; index++) {
      if (bytes[index] == '\n' || (bytes[index] == '\r' && bytes[index + 1] != '\n')) {
        count++;
      }
    }
    return count;
  }
}
