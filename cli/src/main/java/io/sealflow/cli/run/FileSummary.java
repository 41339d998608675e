package io.sealflow.cli.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.protocol.metadata.KnownFiles.Contents;
import io.sealflow.protocol.metadata.KnownFiles.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A regular file, or a prefix of one, at the time when it was hashed.
 *
 * @param path as the user has named it
 * @param fileKey equal for all hard links to the file
 */
record FileSummary(
    Path path,
    Path realPath,
    Object fileKey,
    Identity identity,
    long size,
    int lastByte,
    List<ByteBuffer> partHashes) {
  /** Parts of this size are hashed in parallel. Stored fingerprints depend on it. */
  static final int PART_BYTES = 8 << 20;

  private static final int READ_BYTES = 16 << 10;

  static FileSummary summarizeFile(Path file) throws IOException {
    Path realPath = file.toRealPath();
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    try (FileChannel channel = FileChannel.open(file)) {
      long size = channel.size();
      return new FileSummary(
          file,
          realPath,
          Objects.requireNonNullElse(attributes.fileKey(), realPath),
          new Identity(
              (Long) Files.getAttribute(file, "unix:dev"),
              (Long) Files.getAttribute(file, "unix:ino"),
              attributes.creationTime().toMillis(),
              attributes.lastModifiedTime().toMillis()),
          size,
          size == 0 ? '\n' : readByte(channel, size - 1),
          LongStream.range(0, Math.ceilDiv(size, PART_BYTES))
              .parallel()
              .mapToObj(part -> hashPart(channel, part * PART_BYTES, size))
              .toList());
    }
  }

  /** Returns the hash of the real paths and the contents of {@code files}. */
  static long computeFingerprint(List<FileSummary> files) {
    return hashFiles(files, file -> file.encodePath());
  }

  /** As {@link #computeFingerprint}, by the releases that decoded paths by the locale. */
  static long computeLocaleFingerprint(List<FileSummary> files) {
    return hashFiles(files, file -> file.realPath.toString().getBytes(UTF_8));
  }

  static long hashFiles(List<FileSummary> files, Function<FileSummary, byte[]> pathEncoder) {
    MessageDigest digest = createDigest();
    for (FileSummary file : files) {
      digest.update(pathEncoder.apply(file));
      digest.update(("\0" + file.size + "\0").getBytes(UTF_8));
      file.partHashes.forEach(hash -> digest.update(hash.duplicate()));
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  long getFingerprint() {
    return computeFingerprint(List.of(this));
  }

  long getPathHash() {
    return hashPath(realPath);
  }

  static long hashPath(Path realPath) {
    return ByteBuffer.wrap(createDigest().digest(encodePath(realPath))).getLong();
  }

  Contents getContents() {
    return new Contents(size, hashFiles(List.of(this), _ -> new byte[0]), lastByte);
  }

  byte[] encodePath() {
    return encodePath(realPath);
  }

  /** Unlike Path.toString, a URI keeps the bytes of a path in every locale. */
  private static byte[] encodePath(Path realPath) {
    return URLDecoder.decode(realPath.toUri().getRawPath().replace("+", "%2B"), ISO_8859_1)
        .getBytes(ISO_8859_1);
  }

  /** Passes the bytes from {@code start} to {@code end}, or to an earlier end of the file. */
  static void readRange(FileChannel channel, long start, long end, Consumer<ByteBuffer> consumer) {
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(end - start, 0, READ_BYTES));
    try {
      for (long position = start; position < end; ) {
        int count =
            channel.read(
                buffer.clear().limit((int) Math.min(buffer.capacity(), end - position)), position);
        if (count < 0) {
          break;
        }
        consumer.accept(buffer.flip());
        position += count;
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static int readByte(FileChannel channel, long position) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1);
    channel.read(buffer, position);
    return buffer.get(0);
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static ByteBuffer hashPart(FileChannel channel, long start, long fileSize) {
    MessageDigest digest = createDigest();
    readRange(channel, start, Math.min(fileSize, start + PART_BYTES), digest::update);
    return ByteBuffer.wrap(digest.digest());
  }
}
