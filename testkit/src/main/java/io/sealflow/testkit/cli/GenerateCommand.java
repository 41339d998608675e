package io.sealflow.testkit.cli;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.sealflow.api.Schema;
import io.sealflow.cli.CommandException;
import io.sealflow.cli.ExitStatus;
import io.sealflow.gateway.format.JsonLinesWriter;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.testkit.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code sealflow generate}. */
@Command(
    name = "generate",
    description = "Writes the seeded synthetic events of a benchmark workload.",
    sortOptions = false,
    abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init")
final class GenerateCommand implements Callable<Integer> {
  private static final int BATCH_SIZE = 4_096;
  private static final long PARALLEL_BATCH_COUNT = Runtime.getRuntime().availableProcessors();

  private enum Format {
    CSV,
    JSONL
  }

  @Spec private CommandSpec spec;
  @Mixin private WorkloadOptions workloadOptions;

  @Option(
      names = "--events",
      paramLabel = "N",
      description = "The number of card events. Default: ${DEFAULT-VALUE}.")
  private long eventCount = 1_000_000;

  @Option(names = "--format", paramLabel = "FORMAT", description = "csv (default) or jsonl.")
  private Format format = Format.CSV;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description =
          "Write DIRECTORY/SOURCE/PRODUCER.FORMAT for all sources. Default: one source to standard output.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "The source on standard output. Default: ${DEFAULT-VALUE}.")
  private String sourceName = Workload.CARD_EVENTS;

  @Override
  public Integer call() throws IOException {
    if (eventCount < 0) {
      throw new CommandException(
          ExitStatus.USAGE, "--events must not be negative, but is " + eventCount);
    }
    Workload workload = workloadOptions.createWorkload(Duration.ZERO, Duration.ofMillis(1));
    long endNanos = workload.getCardEvents().getSchedule().getNanos(eventCount);
    Path directory = outputDirectory;
    if (directory == null) {
      writeEvents(
          workload,
          workload.getSource(sourceName).mergeProducers(),
          0,
          endNanos,
          spec.commandLine().getOut());
      return ExitStatus.SUCCESS;
    }
    for (SourceLoad source : workload.getSources()) {
      Path sourceDirectory = Files.createDirectories(directory.resolve(source.name()));
      IntStream.range(0, source.producerCount())
          .parallel()
          .forEach(producer -> writeFile(workload, source, producer, endNanos, sourceDirectory));
    }
    return ExitStatus.SUCCESS;
  }

  private void writeFile(
      Workload workload, SourceLoad source, int producer, long endNanos, Path directory) {
    try (Writer writer =
        Files.newBufferedWriter(
            directory.resolve(producer + "." + format.name().toLowerCase(Locale.ROOT)))) {
      writeEvents(workload, source, producer, endNanos, writer);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void writeEvents(
      Workload workload, SourceLoad source, int producer, long endNanos, Writer writer)
      throws IOException {
    Schema schema = workload.getPipeline().getSource(source.name()).sentSchema();
    if (format == Format.CSV) {
      writer.write(formatCsv(Stream.of(schema.getNames())));
    }
    long end = source.countSequences(producer, endNanos);
    // A PrintWriter reports a closed pipe only through checkError.
    for (long from = 0;
        from < end && !(writer instanceof PrintWriter output && output.checkError());
        from += BATCH_SIZE * PARALLEL_BATCH_COUNT) {
      List<String> texts =
          LongStream.iterate(from, start -> start < end, start -> start + BATCH_SIZE)
              .limit(PARALLEL_BATCH_COUNT)
              .boxed()
              .toList()
              .parallelStream()
              .map(
                  start ->
                      source
                          .generateEvents(producer, start, Math.min(end, start + BATCH_SIZE))
                          .batch())
              .map(batch -> formatBatch(batch, schema))
              .toList();
      for (String text : texts) {
        writer.write(text);
      }
    }
    writer.flush();
  }

  private String formatBatch(Batch batch, Schema schema) {
    if (format == Format.CSV) {
      return formatCsv(IntStream.range(0, batch.rowCount()).mapToObj(row -> formatRow(batch, row)));
    }
    StringWriter text = new StringWriter();
    try (JsonLinesWriter json = new JsonLinesWriter(text, schema)) {
      json.writeBatch(batch);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString();
  }

  private static String formatCsv(Stream<List<String>> rows) {
    StringWriter text = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(text)) {
      rows.forEach(csv::writeRecord);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString();
  }

  private static List<String> formatRow(Batch batch, int row) {
    return batch.columns().stream()
        .map(column -> ValueText.formatValue(column.type(), requireNonNull(column.getObject(row))))
        .toList();
  }
}
