package io.sealflow.cli.run;

import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.FormattedBatch;
import io.sealflow.gateway.format.DecimalNotation;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Copies a sink to a file, shard after shard, so that timing does not affect the file's order. */
final class SinkFile {

  private record Part(Path path, OutputStream output) {}

  private final SinkConsumer consumer;
  private final Path file;
  private final Map<LogId, Part> parts = new TreeMap<>();

  SinkFile(SinkConsumer consumer, Path file) {
    this.consumer = consumer;
    this.file = file;
  }

  /** Copies until {@code ends} is known and reached; returns the record count. */
  long copyRecords(CompletableFuture<List<LogPosition>> ends)
      throws IOException, InterruptedException {
    long recordCount = 0;
    CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);
    try {
      while (!ends.isDone() || !consumer.hasReached(ends.join())) {
        for (FormattedBatch batch :
            FormattedBatch.pollBatches(consumer, Long.MAX_VALUE, false, DecimalNotation.NUMBER)) {
          getPart(batch.batch().getEntry().log()).output.write(batch.text());
          recordCount += batch.rowCount();
          // Commits only let the cluster free its disks.
          lastCommit = lastCommit.isDone() ? consumer.commit(batch.getCursor()) : lastCommit;
        }
      }
    } finally {
      for (Part part : parts.values()) {
        part.output.close();
      }
    }
    joinParts();
    return recordCount;
  }

  private Part getPart(LogId log) throws IOException {
    Part part = parts.get(log);
    if (part == null) {
      Path path = file.resolveSibling(file.getFileName() + "." + log);
      part = new Part(path, Files.newOutputStream(path));
      parts.put(log, part);
    }
    return part;
  }

  private void joinParts() throws IOException {
    List<Path> paths = parts.values().stream().map(Part::path).toList();
    if (paths.isEmpty()) {
      Files.createFile(file);
      return;
    }
    Files.move(paths.getFirst(), file);
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      for (Path path : paths.subList(1, paths.size())) {
        Files.copy(path, output);
        Files.delete(path);
      }
    }
  }
}
