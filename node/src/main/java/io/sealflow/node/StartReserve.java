package io.sealflow.node;

import io.sealflow.protocol.env.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * A file that holds the disk space of a node's next start. A node learns only after its start which
 * of its data is obsolete, so it could never free a disk that another program has filled.
 */
final class StartReserve {
  private static final String FILE_NAME = "start-reserve";

  /** A new Raft log and its snapshot, and the journal's records of a truncation. */
  private static final int FILE_BYTES = 4 << 20;

  /** Below this much free space, a start deletes the file. Twice as much restores it. */
  private static final long MIN_FREE_BYTES = 2L * FILE_BYTES;

  private static final int BLOCK_BYTES = 64 << 10;
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(2);

  private final LongSupplier freeBytes;
  private final Path file;

  StartReserve(Path directory) {
    this(directory, directory.toFile()::getUsableSpace);
  }

  StartReserve(Path directory, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    file = directory.resolve(FILE_NAME);
  }

  /** Called once the directory is locked, and before the first write. */
  void releaseIfDiskFull() throws IOException {
    if (freeBytes.getAsLong() < MIN_FREE_BYTES) {
      Files.deleteIfExists(file);
    }
  }

  /** Writes the file on {@code executor} whenever it is missing and the disk has space. */
  void startRestoring(EventLoop loop, Executor executor) {
    loop.execute(
        () -> loop.scheduleRepeating(CHECK_PERIOD, () -> executor.execute(this::restoreIfMissing)));
  }

  synchronized void restoreIfMissing() {
    if (file.toFile().length() >= FILE_BYTES || freeBytes.getAsLong() < 2 * MIN_FREE_BYTES) {
      return;
    }
    // A compressing file system would store no zeros.
    SplittableRandom random = new SplittableRandom();
    byte[] block = new byte[BLOCK_BYTES];
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int byteCount = 0; byteCount < FILE_BYTES; byteCount += BLOCK_BYTES) {
        random.nextBytes(block);
        output.write(block);
      }
    } catch (IOException exception) {
      LoggerFactory.getLogger(StartReserve.class).warn("Cannot write {}", file, exception);
    }
  }
}
