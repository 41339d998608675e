package io.sealflow.node;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/**
 * The file by which a data directory asks for a restore. It lasts until the restore has finished,
 * so that any start of the node continues it.
 */
public final class RestoreRequest {
  private static final String FILE_NAME = "restore-requested";

  private RestoreRequest() {}

  /** Marks the directories of {@code nodes}. Changes none if one of them has other data. */
  public static void createRequests(ClusterFile cluster, List<NodeSpec> nodes) {
    NodeSettings settings = NodeSettings.parse(cluster);
    if (settings.archive() == null) {
      throw new IllegalArgumentException(
          "--restore needs the setting '%s' in %s".formatted(ArchiveSettings.URL, cluster.path()));
    }
    List<Path> directories =
        nodes.stream().map(node -> settings.getDataDirectory(node).getPath()).toList();
    try {
      for (Path directory : directories) {
        if (!exists(directory) && hasNodeData(directory)) {
          throw new IllegalArgumentException(
              "--restore needs empty data directories, but %s has data; stop its node and move it away"
                  .formatted(directory));
        }
      }
      for (Path directory : directories) {
        DurableFiles.createDirectories(directory.toAbsolutePath().resolve("..").normalize());
        Files.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        DurableFiles.replaceFile(directory.resolve(FILE_NAME), new byte[0]);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static boolean exists(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  static void deleteIfFinished(Path directory, ClusterMetadata metadata) {
    try {
      if (metadata.getClusterId() != 0 && PendingDownloads.find(metadata) == null) {
        Files.deleteIfExists(directory.resolve(FILE_NAME));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** The root of a file system has {@code lost+found}. */
  private static boolean hasNodeData(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.anyMatch(file -> !file.endsWith("lost+found"));
    }
  }
}
