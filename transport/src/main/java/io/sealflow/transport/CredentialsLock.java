package io.sealflow.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serializes the processes and threads that read and then replace a file beside the credentials.
 */
public final class CredentialsLock {
  /** Runs while the lock is held. It must not request the lock again. */
  public interface Update {
    void run() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialsLock.class);

  private CredentialsLock() {}

  /** As {@link #runUpdate}, but logs {@code consequence} if the directory is not writable. */
  public static void runOptionalUpdate(ClusterFile cluster, String consequence, Update update)
      throws IOException {
    try {
      runUpdate(cluster, update);
    } catch (FileSystemException failure) {
      LOGGER.warn(
          "{}, because the credentials directory cannot be updated: {}",
          consequence,
          failure.toString());
    }
  }

  /** It is synchronized because a file lock excludes only other processes. */
  public static synchronized void runUpdate(ClusterFile cluster, Update update) throws IOException {
    Path file = cluster.getCredentialFile("node").resolveSibling("lock");
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      update.run();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }
}
