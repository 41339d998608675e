package io.sealflow.protocol.env;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/**
 * Blocking file operations that survive a power loss. An fsync of a file does not cover its name,
 * which needs an fsync of the directory.
 */
public final class DurableFiles {
  private DurableFiles() {}

  /** Makes the contents of a file, or the names in a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Makes {@code file} durable, and its name in each directory up to {@code root}. */
  public static void syncWithAncestors(Path file, Path root) throws IOException {
    for (Path path = file; path != null && path.startsWith(root); path = path.getParent()) {
      syncPath(path);
    }
  }

  /** Creates {@code directory} and its missing ancestors, and makes their names durable. */
  public static Path createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null) {
      if (Files.notExists(parent)) {
        createDirectories(parent);
      }
      Files.createDirectories(directory);
      // An existing name may come from a process that was killed before it could sync.
      syncPath(parent);
    }
    return directory;
  }

  /** Replaces {@code file} atomically. If the write fails, the previous contents remain. */
  public static void replaceFile(Path file, byte[] contents) throws IOException {
    moveFile(Files.write(file.resolveSibling(file.getFileName() + ".tmp"), contents), file);
  }

  /** Replaces {@code target} atomically by {@code source}, a file on the same file system. */
  public static void moveFile(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }
}
