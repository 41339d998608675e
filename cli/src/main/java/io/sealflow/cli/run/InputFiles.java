package io.sealflow.cli.run;

import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Expands the paths that users name as input. */
public final class InputFiles {
  /** Parts of this size are hashed in parallel. Stored fingerprints depend on it. */
  private static final long HASHED_PART_BYTES = 8 << 20;

  private static final int READ_BYTES = 16 << 10;

  private InputFiles() {}

  /** Returns {@code path} itself, or the sorted files below it that are not hidden. */
  public static List<Path> listFiles(Path path) throws IOException {
    try (Stream<Path> tree = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> files =
          tree.filter(file -> !Files.isDirectory(file) && !isHidden(path.relativize(file)))
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new IllegalArgumentException("the directory " + path + " contains no file");
      }
      for (Path file : files) {
        if (!Files.exists(file)) {
          throw new IllegalArgumentException(
              "the input " + file + " is a symbolic link whose target does not exist");
        }
      }
      return files;
    }
  }

  /** Only a Path keeps the bytes of every name, and only a FileInputStream can poll a pipe. */
  static InputStream openFile(Path file) throws IOException {
    return Files.isRegularFile(file)
        ? Files.newInputStream(file)
        : new FileInputStream(file.toFile());
  }

  /** Throws if a stream in {@code paths} would keep its regular files from being recognized. */
  public static void checkFilesWithoutStreams(List<Path> paths) {
    List<Path> streams = paths.stream().filter(path -> !Files.isRegularFile(path)).toList();
    if (!streams.isEmpty() && streams.size() < paths.size()) {
      throw new IllegalArgumentException(
          "%s is no regular file, so the files beside it could be saved twice. Send it in a command of its own, or pass --new-input to save every line"
              .formatted(streams.getFirst()));
    }
  }

  /**
   * Returns the number of files in {@code inputs}, at least 1 as an empty source has a producer.
   */
  public static int countFiles(Map<String, List<Path>> inputs) {
    return Math.max(1, inputs.values().stream().mapToInt(List::size).sum());
  }

  /**
   * Hashes of real paths and contents: of all files together, and of each as if it were alone.
   *
   * @param aliases these hashes by those of earlier releases, which decoded paths by the locale
   */
  public record Fingerprints(long combined, List<Long> files, Map<Long, Long> aliases) {
    Fingerprints(long combined, List<Long> files) {
      this(combined, files, Map.of());
    }
  }

  private record FileSummary(Path realPath, byte[] contents) {}

  /** Returns null unless all inputs are regular files. */
  static @Nullable Fingerprints computeFingerprints(List<Path> files) throws IOException {
    if (files.isEmpty()) {
      return null;
    }
    for (Path file : files) {
      // Throws for a file that has vanished, which must not count as a stream.
      if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
        return null;
      }
    }
    List<FileSummary> summaries = new ArrayList<>();
    for (Path file : files) {
      summaries.add(new FileSummary(file.toRealPath(), summarizeFile(file)));
    }
    Fingerprints current = hashSummaries(summaries, InputFiles::getPathBytes);
    Fingerprints legacy =
        hashSummaries(summaries, path -> path.toString().getBytes(StandardCharsets.UTF_8));
    Map<Long, Long> aliases = new HashMap<>(Map.of(legacy.combined(), current.combined()));
    for (int index = 0; index < files.size(); index++) {
      aliases.putIfAbsent(legacy.files().get(index), current.files().get(index));
    }
    return new Fingerprints(current.combined(), current.files(), aliases);
  }

  /** Unlike Path.toString, a URI keeps the bytes of {@code path} in every locale. */
  private static byte[] getPathBytes(Path path) {
    String encoded = path.toUri().getRawPath().replace("+", "%2B");
    return URLDecoder.decode(encoded, StandardCharsets.ISO_8859_1)
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  private static Fingerprints hashSummaries(
      List<FileSummary> summaries, Function<Path, byte[]> pathEncoder) {
    MessageDigest digest = createDigest();
    List<Long> fingerprints = new ArrayList<>();
    for (FileSummary summary : summaries) {
      byte[] path = pathEncoder.apply(summary.realPath());
      digest.update(path);
      digest.update(summary.contents());
      MessageDigest fileDigest = createDigest();
      fileDigest.update(path);
      fingerprints.add(ByteBuffer.wrap(fileDigest.digest(summary.contents())).getLong());
    }
    return new Fingerprints(ByteBuffer.wrap(digest.digest()).getLong(), fingerprints);
  }

  private static byte[] summarizeFile(Path file) throws IOException {
    ByteArrayOutputStream summary = new ByteArrayOutputStream();
    long size = Files.size(file);
    summary.writeBytes(("\0" + size + "\0").getBytes(StandardCharsets.UTF_8));
    try (FileChannel channel = FileChannel.open(file)) {
      LongStream.range(0, Math.ceilDiv(size, HASHED_PART_BYTES))
          .parallel()
          .mapToObj(part -> hashPart(channel, part * HASHED_PART_BYTES))
          .toList()
          .forEach(summary::writeBytes);
    }
    return summary.toByteArray();
  }

  private static byte[] hashPart(FileChannel channel, long start) {
    MessageDigest digest = createDigest();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    try {
      for (long position = start; position < start + HASHED_PART_BYTES; ) {
        buffer.clear().limit((int) Math.min(READ_BYTES, start + HASHED_PART_BYTES - position));
        int count = channel.read(buffer, position);
        if (count < 0) {
          break;
        }
        digest.update(buffer.flip());
        position += count;
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return digest.digest();
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static boolean isHidden(Path relativePath) {
    return StreamSupport.stream(relativePath.spliterator(), false)
        .anyMatch(name -> name.toString().startsWith("."));
  }
}
