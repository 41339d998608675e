package io.sealflow.node;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaims;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.FileMapping;
import io.sealflow.protocol.env.MachineMemory;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on the file system. Syncs run on other threads, in order for each file. */
final class FileDisk implements Disk {
  private interface IoOperation<T> {
    T run() throws IOException;
  }

  private interface IoTask {
    void run() throws IOException;
  }

  /** Runs the blocking operations of one file or directory in order. */
  private final class BackgroundQueue {
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

    void submit(IoTask task, @Nullable Runnable onDone) {
      lastTask =
          lastTask.thenRunAsync(
              () -> {
                try {
                  task.run();
                  if (onDone != null) {
                    loop.execute(onDone);
                  }
                } catch (IOException exception) {
                  // The kernel may have dropped the dirty pages, so a retry could falsely succeed.
                  onFailure.accept(new IOException("sync failed in " + directory, exception));
                  throw new UncheckedIOException(exception);
                }
              },
              syncThreads);
    }
  }

  private final class OpenFile implements DiskFile {
    private final FileChannel channel;
    private final BadBlockHandler blocks;
    private final BackgroundQueue queue = new BackgroundQueue();

    OpenFile(Path path, FileChannel channel) {
      this.channel = channel;
      blocks = new BadBlockHandler(path, channel::read, channel::write);
    }

    @Override
    public void write(long position, ByteBuffer source) {
      int limit = source.limit();
      for (long next = position; source.position() < limit; ) {
        long chunkPosition = next;
        source.limit(source.position() + Math.min(limit - source.position(), MAX_TRANSFER_BYTES));
        next += callUnchecked(() -> blocks.writeBytes(source, chunkPosition));
      }
    }

    @Override
    public int read(long position, ByteBuffer target) {
      int start = target.position();
      int limit = target.limit();
      for (int count = 0; count >= 0 && target.position() < limit; ) {
        target.limit(target.position() + Math.min(limit - target.position(), MAX_TRANSFER_BYTES));
        count = callUnchecked(() -> blocks.readBytes(target, position + target.position() - start));
      }
      target.limit(limit);
      return target.position() - start;
    }

    @Override
    public long getSize() {
      return callUnchecked(channel::size);
    }

    @Override
    public void truncate(long size) {
      runUnchecked(() -> channel.truncate(size));
    }

    @Override
    public void sync(Runnable onDurable) {
      queue.submit(() -> channel.force(false), onDurable);
    }

    @Override
    public void flushRange(long position, long byteCount, Runnable onFlushed) {
      queue.submit(() -> forceRange(position, byteCount), onFlushed);
    }

    /** The JDK forces a part of a file only through a mapping, whose pages need not be touched. */
    private void forceRange(long position, long byteCount) throws IOException {
      long mappedBytes = Math.min(byteCount, channel.size() - position);
      if (mappedBytes > 0) {
        try (Arena arena = Arena.ofConfined()) {
          channel.map(FileChannel.MapMode.READ_WRITE, position, mappedBytes, arena).force();
        } catch (UncheckedIOException exception) {
          throw exception.getCause();
        }
      }
    }

    @Override
    public void close() {
      queue.submit(channel::close, null);
    }
  }

  /** Bounds the native buffer through which the JDK copies a heap buffer, and then retains. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private static final long RELEASE_STEP_BYTES = 2 << 20;

  /** After each step of freeing a file, the disk is left alone for this many times its duration. */
  private static final int RELEASE_IDLE_FACTOR = 2;

  private static final Object RELEASE_LOCK = new Object();

  // Merges of runs can delete files faster than the steps free them, and each file that waits holds
  // its disk space and a thread (journal/bug-deleted-files-fill-disk.md).
  private static final int MAX_WAITING_FILE_COUNT = 32;
  private static final long MAX_WAITING_BYTES = 1 << 30;
  private static final int FREE_BYTES_PER_WAITING_BYTE = 8;

  /** The deleted files of this process that wait to be freed in steps, and their size. */
  private static final AtomicInteger WAITING_FILE_COUNT = new AtomicInteger();

  private static final AtomicLong WAITING_BYTES = new AtomicLong();

  private final Path directory;
  private final Executor loop;
  private final Executor syncThreads;
  private final Consumer<Throwable> onFailure;
  private final FileStore store;
  private final IntSupplier featureLevel;
  private final DiskClaims claims;
  private final BackgroundQueue directoryQueue = new BackgroundQueue();

  /** Opens an existing directory that belongs to no node, and that no earlier release reads. */
  FileDisk(Path directory, Executor loop, Executor syncThreads, Consumer<Throwable> onFailure) {
    this(
        directory,
        loop,
        syncThreads,
        onFailure,
        SoftwareRelease.CURRENT::maxLevel,
        DiskClaims.UNSHARED);
  }

  /**
   * Opens an existing directory.
   *
   * @param onFailure receives a failed sync, on any thread, and must stop the node
   */
  FileDisk(
      Path directory,
      Executor loop,
      Executor syncThreads,
      Consumer<Throwable> onFailure,
      IntSupplier featureLevel,
      DiskClaims claims) {
    this(
        directory,
        loop,
        syncThreads,
        onFailure,
        featureLevel,
        claims,
        callUnchecked(() -> Files.getFileStore(directory)));
  }

  private FileDisk(
      Path directory,
      Executor loop,
      Executor syncThreads,
      Consumer<Throwable> onFailure,
      IntSupplier featureLevel,
      DiskClaims claims,
      FileStore store) {
    this.claims = claims;
    this.featureLevel = featureLevel;
    this.directory = directory;
    this.loop = loop;
    this.syncThreads = syncThreads;
    this.onFailure = onFailure;
    this.store = store;
  }

  @Override
  public DiskFile openFile(String name) {
    return new OpenFile(directory.resolve(name), callUnchecked(() -> openChannel(name)));
  }

  private FileChannel openChannel(String name) throws IOException {
    return FileChannel.open(
        directory.resolve(name),
        StandardOpenOption.CREATE,
        StandardOpenOption.READ,
        StandardOpenOption.WRITE);
  }

  @Override
  public FileMapping mapFile(String name) {
    try (FileChannel channel = openChannel(name)) {
      return new MappedFile(directory.resolve(name), channel);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void linkFile(Disk source, String name, String newName) {
    if (source instanceof FileDisk other && Files.exists(other.directory.resolve(name))) {
      runUnchecked(
          () -> Files.createLink(directory.resolve(newName), other.directory.resolve(name)));
    } else {
      Disk.super.linkFile(source, name, newName);
    }
  }

  @Override
  public Disk openDirectory(String name) {
    Path child = directory.resolve(name);
    runUnchecked(() -> DurableFiles.createDirectories(child));
    return new FileDisk(child, loop, syncThreads, onFailure, featureLevel, claims, store);
  }

  @Override
  public List<String> listNames() {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void rename(String oldName, String newName) {
    runUnchecked(
        () ->
            Files.move(
                directory.resolve(oldName),
                directory.resolve(newName),
                StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    Path path = directory.resolve(name);
    long sizeBytes = path.toFile().length();
    if (sizeBytes <= RELEASE_STEP_BYTES || hasOtherLinks(path) || MappedFile.isMapped(path)) {
      DirectoryTrees.delete(path);
      return;
    }
    FileChannel channel = callUnchecked(() -> FileChannel.open(path, StandardOpenOption.WRITE));
    DirectoryTrees.delete(path);
    if (hasReleaseBacklog()) {
      new BackgroundQueue().submit(channel::close, null);
      return;
    }
    WAITING_FILE_COUNT.incrementAndGet();
    WAITING_BYTES.addAndGet(sizeBytes);
    new BackgroundQueue().submit(() -> releaseBlocks(channel, sizeBytes), null);
  }

  private boolean hasReleaseBacklog() {
    return WAITING_FILE_COUNT.get() >= MAX_WAITING_FILE_COUNT
        || WAITING_BYTES.get()
            > Math.min(MAX_WAITING_BYTES, getFreeBytes() / FREE_BYTES_PER_WAITING_BYTE);
  }

  private static boolean hasOtherLinks(Path path) {
    return Files.isSymbolicLink(path)
        || (int) callUnchecked(() -> Files.getAttribute(path, "unix:nlink")) > 1;
  }

  /**
   * Frees a deleted file in steps. A file system that discards freed blocks would otherwise delay
   * the syncs of the journals on the same disk (journal/replacement.md).
   */
  private void releaseBlocks(FileChannel deleted, long sizeBytes) throws IOException {
    try (deleted) {
      // After a power loss, the name must not return with a shortened file.
      syncNames();
      synchronized (RELEASE_LOCK) {
        for (long size = deleted.size(); size > RELEASE_STEP_BYTES; size -= RELEASE_STEP_BYTES) {
          long startNanos = System.nanoTime();
          deleted.truncate(size - RELEASE_STEP_BYTES);
          LockSupport.parkNanos(RELEASE_IDLE_FACTOR * (System.nanoTime() - startNanos));
        }
      }
    } finally {
      WAITING_FILE_COUNT.decrementAndGet();
      WAITING_BYTES.addAndGet(-sizeBytes);
    }
  }

  private void syncNames() throws IOException {
    try {
      DurableFiles.syncPath(directory);
    } catch (NoSuchFileException deleted) {
      // A directory that was deleted after the request has no names left to sync.
    }
  }

  @Override
  public void syncDirectory(Runnable onDurable) {
    directoryQueue.submit(this::syncNames, onDurable);
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel.getAsInt();
  }

  @Override
  public long getFreeBytes() {
    return callUnchecked(store::getUsableSpace);
  }

  @Override
  public DiskClaims getClaims() {
    return claims;
  }

  @Override
  public MachineMemory openMachineMemory() {
    return new TmpfsMemory(TmpfsMemory.DEFAULT_DIRECTORY, directory);
  }

  @Override
  public long measureUsedBytes() {
    return DirectoryTrees.measureBytes(directory);
  }

  private static void runUnchecked(IoTask task) {
    try {
      task.run();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static <T> T callUnchecked(IoOperation<T> operation) {
    try {
      return operation.run();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
