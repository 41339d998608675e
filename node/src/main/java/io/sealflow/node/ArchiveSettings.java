package io.sealflow.node;

import io.sealflow.objectstore.ObjectStores;
import io.sealflow.objectstore.S3Settings;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.Blob;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The settings of a cluster file that locate its archive. */
record ArchiveSettings(String url, S3Settings server) {
  static final String URL = "archive";
  static final String ENDPOINT = "archive_endpoint";
  static final String REGION = "archive_region";

  /** Objects of logs take at most this part of a node's heap, and so do those of checkpoints. */
  private static final int HEAP_DIVISOR = 48;

  private static final int MAX_TRANSFER_COUNT = 16;

  /** Returns null if {@code values} name no archive. */
  static @Nullable ArchiveSettings parse(Map<String, String> values) {
    String url = values.get(URL);
    if (url == null || !url.startsWith("s3:")) {
      for (String key : List.of(ENDPOINT, REGION)) {
        if (values.containsKey(key)) {
          throw new IllegalArgumentException(
              "the setting %s needs an s3:// URL in the setting %s".formatted(key, URL));
        }
      }
    }
    if (url == null) {
      return null;
    }
    ObjectStores.checkUrl(url);
    return new ArchiveSettings(url, new S3Settings(values.get(ENDPOINT), values.get(REGION)));
  }

  ArchiveConfiguration openArchive(long heapBytes, boolean restores) {
    return new ArchiveConfiguration(
        ObjectStores.open(url, server),
        ArchiveConfiguration.DEFAULT_PERIOD,
        Math.clamp(heapBytes / HEAP_DIVISOR / Blob.PART_BYTES, 1, MAX_TRANSFER_COUNT),
        restores);
  }
}
