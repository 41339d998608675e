package io.sealflow.node;

import io.sealflow.protocol.env.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;

/** A directory that is deleted when it is closed or when the process is asked to end. */
public final class TemporaryDirectory implements AutoCloseable {
  private static final int MAX_DELETE_ATTEMPTS = 5;

  private final Path path;

  private TemporaryDirectory(Path path) {
    this.path = path;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Creates a directory in the system's temporary directory. */
  public static TemporaryDirectory create() throws IOException {
    return new TemporaryDirectory(Files.createTempDirectory("sealflow-"));
  }

  /** Creates a hidden directory in {@code parent}. */
  public static TemporaryDirectory createIn(Path parent) throws IOException {
    return new TemporaryDirectory(Files.createTempDirectory(parent, ".sealflow-"));
  }

  public Path getPath() {
    return path;
  }

  /** Returns this directory as a disk for files that need not be durable. */
  public Disk openDisk() {
    return new FileDisk(path, Runnable::run, ForkJoinPool.commonPool(), _ -> {});
  }

  @Override
  public synchronized void close() {
    for (int attempt = 1; Files.exists(path); attempt++) {
      try {
        DirectoryTrees.delete(path);
      } catch (UncheckedIOException exception) {
        // During a shutdown, nodes may still be creating files.
        if (attempt == MAX_DELETE_ATTEMPTS) {
          throw exception;
        }
      }
    }
  }
}
