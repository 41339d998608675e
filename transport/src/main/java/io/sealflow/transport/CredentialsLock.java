package io.sealflow.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Serializes the processes and threads that read and then replace a file beside the credentials.
 */
public final class CredentialsLock {
  /** Runs while the lock is held. It must not request the lock again. */
  public interface Update {
    void run() throws IOException;
  }

  private CredentialsLock() {}

  /** It is synchronized because a file lock excludes only other processes. */
  public static synchronized void runUpdate(ClusterFile cluster, Update update) throws IOException {
    Path file = cluster.getCredentialFile("node").resolveSibling("lock");
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      update.run();
    }
  }
}
