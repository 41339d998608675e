package io.sealflow.objectstore;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.ObjectStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores each object as a file. Processes on several machines may share the directory, if its file
 * system supports hard links. A file is written and synced under a temporary name, and then renamed
 * or, for an exclusive write, linked.
 */
final class DirectoryObjectStore extends BlockingObjectStore {
  /** Holds incomplete files. No key starts with a period. */
  static final String STAGING_DIRECTORY = ".staging";

  /** A staged file of this age belongs to a writer that was killed. */
  private static final Duration MAX_STAGED_AGE = Duration.ofHours(1);

  /**
   * The JDK copies a heap buffer through a direct one of the same size, which each thread keeps.
   */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path root;
  private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

  DirectoryObjectStore(String url, Path root) {
    super(url, Thread.ofPlatform().daemon());
    this.root = root;
  }

  @Override
  public boolean canBeUnmounted() {
    return true;
  }

  @Override
  boolean writeObject(String key, ByteBuffer contents, boolean isExclusive) throws IOException {
    Path file = root.resolve(key);
    Path directory = Objects.requireNonNull(file.getParent());
    Path staged = prepareStagingDirectory().resolve(UUID.randomUUID().toString());
    createDirectory(directory);
    boolean isWritten = true;
    try {
      writeFile(staged, contents);
      if (isExclusive) {
        Files.createLink(file, staged);
      } else {
        Files.move(staged, file, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (FileAlreadyExistsException exists) {
      isWritten = false;
    } finally {
      Files.deleteIfExists(staged);
    }
    // An existing name may come from a writer that has not synced it yet.
    DurableFiles.syncPath(directory);
    return isWritten;
  }

  @Override
  ByteBuffer readObject(String key) throws IOException {
    return readRange(key, 0, Integer.MAX_VALUE);
  }

  @Override
  ByteBuffer readRange(String key, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(key))) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, length));
      while (bytes.position() < bytes.capacity()) {
        bytes.limit(
            bytes.position() + Math.min(MAX_TRANSFER_BYTES, bytes.capacity() - bytes.position()));
        if (channel.read(bytes, offset + bytes.position()) < 0) {
          throw ObjectStoreException.ofShortObject(this, key, offset + bytes.capacity());
        }
        recordProgress();
      }
      return bytes.flip();
    } catch (NoSuchFileException missing) {
      throw ObjectStoreException.ofMissingObject(this, key);
    }
  }

  @Override
  List<ObjectInfo> listObjects(String prefix) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    collectObjects(prefix.substring(0, prefix.lastIndexOf('/') + 1), prefix, objects);
    objects.sort(Comparator.comparing(ObjectInfo::key));
    return objects;
  }

  @Override
  void deleteObject(String key) throws IOException {
    Path file = root.resolve(key);
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncPath(Objects.requireNonNull(file.getParent()));
    }
  }

  @Override
  ObjectStoreException convertFailure(String operation, String key, Exception failure) {
    // The directories may have been removed, so the next write creates them again.
    durableDirectories.clear();
    String reason =
        switch (failure) {
          case AccessDeniedException denied -> "no permission for " + denied.getFile();
          case NoSuchFileException missing -> missing.getFile() + " does not exist";
          case FileAlreadyExistsException file -> file.getFile() + " is not a directory";
          default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    return ObjectStoreException.ofFailure(this, operation, key, reason, failure);
  }

  private void collectObjects(String directoryKey, String prefix, List<ObjectInfo> objects)
      throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(root.resolve(directoryKey))) {
      for (Path path : paths) {
        recordProgress();
        String key = directoryKey + path.getFileName();
        if (key.startsWith(prefix) && KEY_PATTERN.matcher(key).matches()) {
          collectPath(path, key, prefix, objects);
        }
      }
    } catch (NoSuchFileException absent) {
      // No object has ever had this prefix.
    }
  }

  private void collectPath(Path path, String key, String prefix, List<ObjectInfo> objects)
      throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (attributes.isDirectory()) {
        collectObjects(key + "/", prefix, objects);
      } else {
        objects.add(
            new ObjectInfo(key, attributes.size(), attributes.lastModifiedTime().toMillis()));
      }
    } catch (NoSuchFileException deleted) {
      // The object was deleted during the listing.
    }
  }

  private Path prepareStagingDirectory() throws IOException {
    Path directory = root.resolve(STAGING_DIRECTORY);
    if (!durableDirectories.contains(directory)) {
      createDirectory(directory);
      long minMillis = Instant.now().minus(MAX_STAGED_AGE).toEpochMilli();
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          if (file.toFile().lastModified() < minMillis) {
            Files.deleteIfExists(file);
          }
        }
      }
    }
    return directory;
  }

  private void createDirectory(Path directory) throws IOException {
    if (!durableDirectories.contains(directory)) {
      if (!directory.equals(root)) {
        createDirectory(Objects.requireNonNull(directory.getParent()));
      }
      durableDirectories.add(DurableFiles.createDirectories(directory));
    }
  }

  private void writeFile(Path file, ByteBuffer contents) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      int position = 0;
      while (position < contents.limit()) {
        int length = Math.min(MAX_TRANSFER_BYTES, contents.limit() - position);
        position += channel.write(contents.slice(position, length));
        recordProgress();
      }
      channel.force(true);
    }
  }
}
