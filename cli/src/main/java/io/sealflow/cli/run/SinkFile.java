package io.sealflow.cli.run;

import io.sealflow.protocol.id.LogId;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a sink to a file, shard after shard, so that timing does not affect the file's order. */
public final class SinkFile implements Closeable {
  /** The suffix of each sink's file. */
  public static final String SUFFIX = ".jsonl";

  private record Part(Path path, OutputStream output) {}

  private final Path file;
  private final Map<LogId, Part> parts = new ConcurrentSkipListMap<>();
  private final AtomicLong totalCount = new AtomicLong();

  public SinkFile(Path directory, String sinkName) {
    file = directory.resolve(sinkName + SUFFIX);
  }

  /** Appends formatted records. Calls for different logs may be concurrent. */
  public void appendRecords(LogId log, byte[] text, int recordCount) throws IOException {
    Part part = parts.get(log);
    if (part == null) {
      Path path = file.resolveSibling(file.getFileName() + "." + log);
      part = new Part(path, Files.newOutputStream(path));
      parts.put(log, part);
    }
    part.output.write(text);
    totalCount.addAndGet(recordCount);
  }

  /** Creates the file from all appended records, and returns their count. */
  public long joinParts() throws IOException {
    close();
    List<Path> paths = parts.values().stream().map(Part::path).toList();
    if (paths.isEmpty()) {
      Files.createFile(file);
      return 0;
    }
    Files.move(paths.getFirst(), file);
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      for (Path path : paths.subList(1, paths.size())) {
        Files.copy(path, output);
        Files.delete(path);
      }
    }
    return totalCount.get();
  }

  @Override
  public void close() throws IOException {
    for (Part part : parts.values()) {
      part.output.close();
    }
  }
}
