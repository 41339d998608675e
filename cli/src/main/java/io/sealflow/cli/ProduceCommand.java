package io.sealflow.cli;

import io.sealflow.api.FieldType;
import io.sealflow.cli.run.InputFiles;
import io.sealflow.cli.run.InputNumbering;
import io.sealflow.cli.run.InputSender;
import io.sealflow.cli.run.RejectionFile;
import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.model.Values;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code sealflow produce}. */
@Command(
    name = "produce",
    description = "Sends CSV or JSON Lines records to a source as one producer.")
@SuppressWarnings("NullAway.Init")
final class ProduceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;

  @Parameters(index = "0", paramLabel = "SOURCE", description = "The source.")
  private String source;

  @Parameters(
      index = "1..*",
      paramLabel = "PATH",
      description = "Files or directories. Default: standard input.")
  private List<Path> paths = List.of();

  @Option(names = "--producer", paramLabel = "NAME", description = "The producer. Default: 0.")
  private String producerName = "0";

  @Option(
      names = "--first-sequence",
      paramLabel = "N",
      description =
          "The sequence number of line 1. Default: the earlier number if the same files were sent before, else after the last saved.")
  private @Nullable Long firstSequence;

  @Option(
      names = "--new-input",
      description =
          "Save every line, even if the same files were sent before or the previous input was interrupted.")
  private boolean isNewInput;

  @Option(
      names = "--max-lateness",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Seal this far behind the highest event time, and never past the clock.")
  private @Nullable Duration maxLateness;

  @Option(
      names = "--seal-before",
      paramLabel = "TIME",
      description = "At the end, seal all earlier times.")
  private @Nullable String sealBefore;

  @Option(
      names = "--seal-all",
      description = "At the end, seal all times: the producer sends no more.")
  private boolean sealsAll;

  @Option(
      names = "--rejected",
      paramLabel = "FILE",
      description = "Where rejected rows are appended. Default: rejected.jsonl.")
  private Path rejectedPath = Path.of("rejected.jsonl");

  @Override
  public Integer call() throws IOException {
    if (isNewInput && firstSequence != null) {
      throw new CommandException(ExitStatus.USAGE, "--new-input excludes --first-sequence");
    }
    List<Path> files = new ArrayList<>();
    for (Path path : paths.equals(List.of(Path.of("-"))) ? List.<Path>of() : paths) {
      files.addAll(InputFiles.listFiles(path));
    }
    Long sealTime =
        sealBefore == null ? null : (Long) Values.parseValue(FieldType.TIMESTAMP, sealBefore);
    Long fingerprint = InputFiles.computeFingerprint(files);
    try (SealflowClient client = clusterOptions.connect()) {
      AdminClient admin = client.getAdminClient();
      var history = admin.describeProducer(source, producerName).join().history();
      boolean isRepeated =
          fingerprint != null
              && firstSequence == null
              && history.inputs().stream()
                  .anyMatch(input -> fingerprint.equals(input.fingerprint()));
      try (Producer producer = client.openProducer(createOptions(isRepeated)).join();
          RejectionFile rejections = new RejectionFile(rejectedPath)) {
        long nextSequence = producer.getLastSavedSequence() + 1;
        InputNumbering numbering =
            new InputNumbering(
                history,
                nextSequence,
                changed -> admin.storeInputs(source, producerName, changed).join());
        long sequence = chooseFirstSequence(numbering, fingerprint, nextSequence);
        numbering.beginInput(fingerprint, sequence);
        InputSender sender = sendInputs(files, producer, sequence, rejections);
        if (sealsAll) {
          producer.sealAll().join();
        } else if (sealTime != null) {
          producer.seal(sealTime).join();
        }
        spec.commandLine()
            .getOut()
            .printf(
                "%d saved, %d already saved, %d rejected%n",
                sender.getSavedCount(), sender.getDuplicateCount(), rejections.getCount());
        numbering.completeInput(sequence);
        if (rejections.getCount() > 0) {
          throw new CommandException(
              ExitStatus.INVALID_INPUT, rejections.describeRejections(rejectedPath));
        }
      }
    }
    return ExitStatus.SUCCESS;
  }

  /** The lines of repeated files are those that had their numbers before, whatever the gaps. */
  private ProducerOptions createOptions(boolean isRepeated) {
    ProducerOptions options =
        ProducerOptions.of(source, producerName)
            .withMaxBufferedEvents(InputSender.MAX_BUFFERED_EVENTS);
    options = isRepeated ? options.withImmutableInput() : options;
    return maxLateness == null
        ? options
        : options.withAutoSeal(ProducerOptions.AutoSeal.EVENT_TIME, maxLateness);
  }

  private long chooseFirstSequence(
      InputNumbering numbering, @Nullable Long fingerprint, long nextSequence) {
    if (firstSequence != null) {
      return firstSequence;
    }
    long sequence =
        isNewInput ? nextSequence : numbering.findFirstSequence(fingerprint, nextSequence);
    if (sequence < nextSequence) {
      spec.commandLine()
          .getErr()
          .println(
              "These files were sent before; saving only what is missing. --new-input saves them again.");
    }
    return sequence;
  }

  private InputSender sendInputs(
      List<Path> files, Producer producer, long startSequence, RejectionFile rejections)
      throws IOException {
    InputSender sender = new InputSender(rejections, spec.commandLine().getErr());
    long sequence = startSequence;
    if (files.isEmpty()) {
      sender.sendInput("standard input", System.in, producer, sequence);
    }
    for (Path file : files) {
      sequence =
          sender.sendInput(file.toString(), new FileInputStream(file.toFile()), producer, sequence);
    }
    return sender;
  }
}
