package io.sealflow.protocol.archive;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Bytes that are stored in objects of {@link #PART_BYTES}, with the keys {@code keyPrefix.N}. */
public record Blob(String keyPrefix, long sizeBytes) {
  /** A transfer holds a few parts in the heap, and S3 takes about 100 ms for one. */
  public static final int PART_BYTES = 4 << 20;

  public int getPartCount() {
    return Math.toIntExact((sizeBytes + PART_BYTES - 1) / PART_BYTES);
  }

  public String getPartKey(int index) {
    return keyPrefix + "." + index;
  }

  public int getPartBytes(int index) {
    return (int) Math.min(PART_BYTES, sizeBytes - (long) index * PART_BYTES);
  }

  public Stream<String> streamKeys() {
    return IntStream.range(0, getPartCount()).mapToObj(this::getPartKey);
  }
}
