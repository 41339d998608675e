package io.sealflow.node;

import io.sealflow.protocol.env.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node's directory, which one process locks and which records its owner and format. */
final class DataDirectory {
  static final int FORMAT_VERSION = 5;

  /** That of release c5113af, which would misread later files and ignore revocations. */
  private static final int RELEASED_FORMAT_VERSION = 3;

  private static final String IDENTITY_FILE = "identity";
  private static final String LOCK_FILE = "lock";
  private static final String READY_FILE = "ready";

  /** Longer than the time for which {@link #findProcess} holds the lock. */
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(500);

  private final Path path;

  /** Keeps the lock reachable; closing its channel would release it. */
  private @Nullable FileLock lock;

  DataDirectory(Path path) {
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  /**
   * Creates or validates the directory, and locks it until this process ends. A directory of an
   * unknown format, or of another cluster or node, is refused unchanged. One of an earlier release
   * gets this release's version.
   */
  void claim(String clusterId, int nodeId) throws IOException {
    String identity =
        formatVersionLine(FORMAT_VERSION) + "cluster=" + clusterId + "\nnode=" + nodeId + "\n";
    Path identityFile = path.resolve(IDENTITY_FILE);
    if (Files.exists(identityFile)) {
      checkIdentity(Files.readString(identityFile), identity);
    }
    Path parent = path.toAbsolutePath().resolve("..").normalize();
    if (Files.notExists(parent)) {
      DurableFiles.createDirectories(parent);
    }
    Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    FileChannel channel =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!Polling.waitUntil(() -> tryLock(channel), LOCK_TIMEOUT)) {
      channel.close();
      throw new IOException("the data directory " + path + " is in use by another process");
    }
    Files.deleteIfExists(path.resolve(READY_FILE));
    channel.truncate(0).write(StandardCharsets.UTF_8.encode("" + ProcessHandle.current().pid()));
    if (!readOptionalFile(IDENTITY_FILE).equals(identity)) {
      DurableFiles.replaceFile(identityFile, identity.getBytes(StandardCharsets.UTF_8));
    }
    DurableFiles.syncPath(parent);
  }

  /** Records that the owning process has joined the cluster. */
  void markReady() {
    try {
      Files.writeString(path.resolve(READY_FILE), "" + ProcessHandle.current().pid());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  boolean isReady(long processId) {
    return readOptionalFile(READY_FILE).equals("" + processId);
  }

  /** Returns the other process that holds the lock. */
  Optional<ProcessHandle> findProcess() {
    String processId = readOptionalFile(LOCK_FILE);
    if (processId.isEmpty()) {
      return Optional.empty();
    }
    try (FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE))) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null
          ? ProcessHandle.of(Long.parseLong(processId))
          : Optional.empty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean tryLock(FileChannel channel) {
    try {
      lock = channel.tryLock();
      return lock != null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void checkIdentity(String actual, String expected) throws IOException {
    String upgraded = actual;
    for (int version = RELEASED_FORMAT_VERSION; version < FORMAT_VERSION; version++) {
      upgraded = upgraded.replace(formatVersionLine(version), formatVersionLine(FORMAT_VERSION));
    }
    if (!upgraded.equals(expected)) {
      boolean isSameFormat = upgraded.startsWith(formatVersionLine(FORMAT_VERSION));
      throw new IOException(
          "the data directory %s %s: it has [%s], but [%s] is expected"
              .formatted(
                  path,
                  isSameFormat ? "belongs to another cluster or node" : "has an unknown format",
                  actual.strip().replace('\n', ' '),
                  expected.strip().replace('\n', ' ')));
    }
  }

  private static String formatVersionLine(int version) {
    return "format=" + version + "\n";
  }

  private String readOptionalFile(String name) {
    try {
      return new String(Files.readAllBytes(path.resolve(name)), StandardCharsets.UTF_8);
    } catch (NoSuchFileException absent) {
      return "";
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
