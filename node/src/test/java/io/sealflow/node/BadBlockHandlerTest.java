package io.sealflow.node;

import static io.sealflow.node.BadBlockHandler.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Models a kernel that fails to read a bad block, or to change only a part of it. */
class BadBlockHandlerTest {
  private static final int BLOCK_COUNT = 100;

  private final byte[] contents = new byte[BLOCK_COUNT * BLOCK_BYTES];
  private final BitSet badBlocks = new BitSet();
  private BadBlockHandler handler;

  @BeforeEach
  void createFile(@TempDir Path directory) throws IOException {
    Arrays.fill(contents, (byte) 1);
    handler =
        new BadBlockHandler(
            Files.write(directory.resolve("segment-0"), contents),
            this::readBytes,
            this::writeBytes);
  }

  @Test
  void onlyTheBadBlockReadsAsZeros() throws IOException {
    badBlocks.set(1);
    ByteBuffer target = ByteBuffer.allocate(3 * BLOCK_BYTES).position(10);
    while (target.hasRemaining()) {
      assertThat(handler.readBytes(target, target.position())).isPositive();
    }

    byte[] expected = Arrays.copyOf(contents, target.capacity());
    Arrays.fill(expected, 0, 10, (byte) 0);
    Arrays.fill(expected, BLOCK_BYTES, 2 * BLOCK_BYTES, (byte) 0);
    assertThat(target.array()).isEqualTo(expected);
    assertThat(contents).containsOnly(1);
  }

  @Test
  void aWriteReplacesABadBlock() throws IOException {
    badBlocks.set(1);

    handler.writeBytes(ByteBuffer.wrap(new byte[] {7}), BLOCK_BYTES + 1);

    assertThat(Arrays.copyOfRange(contents, BLOCK_BYTES - 1, BLOCK_BYTES + 3))
        .containsExactly(1, 0, 7, 0);
  }

  @Test
  void aFailedDeviceIsNotTakenForCorruption() {
    badBlocks.set(0, BLOCK_COUNT);

    assertThatThrownBy(() -> handler.readBytes(ByteBuffer.allocate(1), 0))
        .hasMessageContainingAll("segment-0", "Input/output error");
  }

  private int readBytes(ByteBuffer target, long position) throws IOException {
    int start = (int) position;
    int length = target.remaining();
    if (!badBlocks.get(start / BLOCK_BYTES, Math.ceilDiv(start + length, BLOCK_BYTES)).isEmpty()) {
      throw new IOException("Input/output error");
    }
    target.put(contents, start, length);
    return length;
  }

  private int writeBytes(ByteBuffer source, long position) throws IOException {
    int start = (int) position;
    int length = source.remaining();
    if (badBlocks.get(start / BLOCK_BYTES) && length < BLOCK_BYTES) {
      throw new IOException("Input/output error");
    }
    badBlocks.clear(start / BLOCK_BYTES);
    source.get(contents, start, length);
    return length;
  }
}
