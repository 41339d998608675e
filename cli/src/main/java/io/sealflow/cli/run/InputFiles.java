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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Expands the paths that users name as input. */
public final class InputFiles {
  /** Parts of this size are hashed in parallel. Stored fingerprints depend on it. */
  static final int HASHED_PART_BYTES = 8 << 20;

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
   * @param summaries what was hashed, by the path as it was named
   */
  public record Fingerprints(
      long combined, List<Long> files, Map<Long, Long> aliases, Map<Path, FileSummary> summaries) {
    Fingerprints(long combined, List<Long> files, Map<Long, Long> aliases) {
      this(combined, files, aliases, Map.of());
    }

    Fingerprints(long combined, List<Long> files) {
      this(combined, files, Map.of());
    }
  }

  /**
   * A regular file at the time when it was hashed.
   *
   * @param fileKey equal for all hard links to the file
   * @param partHashes hexadecimal
   */
  public record FileSummary(Path realPath, Object fileKey, long size, List<String> partHashes) {
    private byte[] encodeContents() {
      ByteArrayOutputStream contents = new ByteArrayOutputStream();
      contents.writeBytes(("\0" + size + "\0").getBytes(StandardCharsets.UTF_8));
      partHashes.forEach(hash -> contents.writeBytes(HexFormat.of().parseHex(hash)));
      return contents.toByteArray();
    }
  }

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
    Map<Path, FileSummary> summariesByPath = new HashMap<>();
    for (Path file : files) {
      FileSummary known = summariesByPath.get(file);
      summaries.add(known != null ? known : summarizeFile(file));
      summariesByPath.put(file, summaries.getLast());
    }
    Fingerprints current = hashSummaries(summaries, InputFiles::getPathBytes);
    Fingerprints legacy =
        hashSummaries(summaries, path -> path.toString().getBytes(StandardCharsets.UTF_8));
    Map<Long, Long> aliases = new HashMap<>(Map.of(legacy.combined(), current.combined()));
    for (int index = 0; index < files.size(); index++) {
      aliases.putIfAbsent(legacy.files().get(index), current.files().get(index));
    }
    return new Fingerprints(current.combined(), current.files(), aliases, summariesByPath);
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
      byte[] contents = summary.encodeContents();
      digest.update(contents);
      MessageDigest fileDigest = createDigest();
      fileDigest.update(path);
      fingerprints.add(ByteBuffer.wrap(fileDigest.digest(contents)).getLong());
    }
    return new Fingerprints(ByteBuffer.wrap(digest.digest()).getLong(), fingerprints);
  }

  private static FileSummary summarizeFile(Path file) throws IOException {
    Path realPath = file.toRealPath();
    Object fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    try (FileChannel channel = FileChannel.open(file)) {
      long size = channel.size();
      List<String> partHashes =
          LongStream.range(0, Math.ceilDiv(size, HASHED_PART_BYTES))
              .parallel()
              .mapToObj(part -> hashPart(channel, part * HASHED_PART_BYTES, size))
              .toList();
      return new FileSummary(
          realPath, Objects.requireNonNullElse(fileKey, realPath), size, partHashes);
    }
  }

  private static String hashPart(FileChannel channel, long start, long fileSize) {
    long end = Math.min(fileSize, start + HASHED_PART_BYTES);
    MessageDigest digest = createDigest();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    try {
      for (long position = start; position < end; ) {
        buffer.clear().limit((int) Math.min(READ_BYTES, end - position));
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
    return HexFormat.of().formatHex(digest.digest());
  }

  static MessageDigest createDigest() {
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
