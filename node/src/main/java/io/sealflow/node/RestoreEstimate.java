package io.sealflow.node;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Estimates the heap that a starting node will fill with the checkpoints of its shards. */
final class RestoreEstimate {
  /** State files pack their words, and hold no index. */
  private static final int HEAP_BYTES_PER_STORED_BYTE = 5;

  private RestoreEstimate() {}

  static long estimateHeapBytes(Path dataDirectory) {
    return HEAP_BYTES_PER_STORED_BYTE
        * listFiles(dataDirectory.resolve("shards").toFile())
            .mapToLong(RestoreEstimate::getStateBytes)
            .sum();
  }

  /** A shard has a second state file while it writes a checkpoint. */
  private static long getStateBytes(File shardDirectory) {
    return listFiles(shardDirectory)
        .filter(file -> file.getName().startsWith("state-"))
        .mapToLong(File::length)
        .max()
        .orElse(0);
  }

  private static Stream<File> listFiles(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Arrays::stream);
  }
}
