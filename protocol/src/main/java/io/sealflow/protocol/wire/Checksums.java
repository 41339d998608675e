package io.sealflow.protocol.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of every disk and wire format. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] bytes) {
    return computeCrc32c(bytes, 0, bytes.length);
  }

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Leaves the position of {@code source} unchanged. */
  public static int computeCrc32c(ByteBuffer source, int position, int length) {
    if (source.hasArray()) {
      return computeCrc32c(source.array(), source.arrayOffset() + position, length);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(source.slice(position, length));
    return (int) checksum.getValue();
  }
}
