package io.sealflow.cli.run;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Expands the paths that users name as input. */
public final class InputFiles {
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
      return files;
    }
  }

  /**
   * Returns the number of files in {@code inputs}, at least 1 as an empty source has a producer.
   */
  public static int countFiles(Map<String, List<Path>> inputs) {
    return Math.max(1, inputs.values().stream().mapToInt(List::size).sum());
  }

  /** Returns a hash of the real paths and contents, or null unless all inputs are regular files. */
  public static @Nullable Long computeFingerprint(List<Path> files) throws IOException {
    if (files.isEmpty() || !files.stream().allMatch(Files::isRegularFile)) {
      return null;
    }
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
    try (OutputStream output = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      for (Path file : files) {
        output.write(
            (file.toRealPath() + "\0" + Files.size(file) + "\0").getBytes(StandardCharsets.UTF_8));
        Files.copy(file, output);
      }
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private static boolean isHidden(Path relativePath) {
    return StreamSupport.stream(relativePath.spliterator(), false)
        .anyMatch(name -> name.toString().startsWith("."));
  }
}
