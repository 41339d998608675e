package io.sealflow.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Divides a byte stream into frames: a 32-bit length, the CRC-32C of the body, and the body. */
final class FrameDecoder {
  static final int MAX_FRAME_BYTES = 64 << 20;

  private static final int HEADER_BYTES = 8;

  /** A frame up to this size gets its whole buffer at once. */
  private static final int MAX_INITIAL_BYTES = 1280 << 10;

  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private final SpareBuffers<byte[]> spareBuffers;
  private byte[] body = {};
  private int bodySize;
  private long receivedBytes;

  FrameDecoder(SpareBuffers<byte[]> spareBuffers) {
    this.spareBuffers = spareBuffers;
  }

  static ByteBuf encodeFrame(WireWriter body, ByteBufAllocator allocator) {
    return allocator
        .ioBuffer(HEADER_BYTES + body.size())
        .writeInt(body.size())
        .writeInt(Checksums.computeCrc32c(body.getBuffer(), 0, body.size()))
        .writeBytes(body.getBuffer(), 0, body.size());
  }

  /**
   * Consumes {@code input} up to the end of a frame; returns its body, valid until the next call of
   * any decoder with the same spare buffers.
   */
  @Nullable WireReader readFrame(ByteBuf input) {
    while (header.hasRemaining()) {
      if (!input.isReadable()) {
        return null;
      }
      header.put(input.readByte());
    }
    int length = header.getInt(0);
    if (length < 0 || length > MAX_FRAME_BYTES) {
      throw new WireFormatException(
          "a frame has " + length + " bytes, but the limit is " + MAX_FRAME_BYTES);
    }
    int count = Math.min(length - bodySize, input.readableBytes());
    if (bodySize == 0 && body.length < length && length > SpareBuffers.MAX_KEPT_BYTES) {
      body = Objects.requireNonNullElse(spareBuffers.takeBuffer(), body);
    }
    if (body.length < bodySize + count) {
      // Growing with the received bytes keeps a false length from reserving memory.
      body =
          Arrays.copyOf(
              body, Math.min(length, Math.max(MAX_INITIAL_BYTES, 4 * (bodySize + count))));
    }
    input.readBytes(body, bodySize, count);
    bodySize += count;
    receivedBytes += count;
    if (bodySize < length) {
      return null;
    }
    if (Checksums.computeCrc32c(body, 0, length) != header.getInt(Integer.BYTES)) {
      throw new WireFormatException("a frame of " + length + " bytes has a wrong checksum");
    }
    WireReader frame = new WireReader(body, 0, length);
    if (body.length > SpareBuffers.MAX_KEPT_BYTES) {
      spareBuffers.addBuffer(body);
      body = new byte[0];
    }
    bodySize = 0;
    header.clear();
    return frame;
  }

  int getBufferBytes() {
    return body.length;
  }

  /** Returns the count of all body bytes so far if they end inside a frame, and otherwise 0. */
  long getPartialFramePosition() {
    return bodySize > 0 ? receivedBytes : 0;
  }
}
