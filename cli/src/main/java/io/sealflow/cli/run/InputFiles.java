package io.sealflow.cli.run;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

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

  private static boolean isHidden(Path relativePath) {
    return StreamSupport.stream(relativePath.spliterator(), false)
        .anyMatch(name -> name.toString().startsWith("."));
  }
}
