package io.sealflow.cli.backtest;

import io.sealflow.cli.run.SinkFile;
import io.sealflow.gateway.format.JsonLinesWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Sink;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes the emitted batches that belong to sinks, into one file for each sink. */
final class SinkFiles implements Closeable {
  private record Target(Sink sink, SinkFile file) {}

  private final List<Target> targets;

  SinkFiles(List<Sink> sinks, Path directory) {
    targets =
        sinks.stream().map(sink -> new Target(sink, new SinkFile(directory, sink.name()))).toList();
  }

  /** Calls for different logs may be concurrent. */
  void appendBatch(LogId log, Batch batch) {
    for (Target target : targets) {
      if (target.sink.outputs().contains(log.group().index())) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonLinesWriter writer = new JsonLinesWriter(text, target.sink.schema())) {
          writer.writeBatch(batch);
          writer.flush();
          target.file.appendRecords(log, text.toByteArray(), batch.rowCount());
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }
  }

  /** Completes the files, and returns the record count of each sink. */
  Map<String, Long> joinParts() throws IOException {
    Map<String, Long> recordCounts = new LinkedHashMap<>();
    for (Target target : targets) {
      recordCounts.put(target.sink.name(), target.file.joinParts());
    }
    return recordCounts;
  }

  @Override
  public void close() throws IOException {
    for (Target target : targets) {
      target.file.close();
    }
  }
}
