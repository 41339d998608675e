package io.sealflow.cli;

import io.sealflow.cli.run.InputFiles;
import io.sealflow.cli.run.InputNumbering;
import io.sealflow.cli.run.InputSelection;
import io.sealflow.cli.run.InputSelector;
import io.sealflow.cli.run.InputSender;
import io.sealflow.cli.run.InputSender.LastRecord;
import io.sealflow.cli.run.RejectionFile;
import io.sealflow.cli.run.RepeatableSender;
import io.sealflow.client.AdminClient;
import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.RetryGuard;
import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.gateway.format.SealKeys;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import io.sealflow.protocol.topology.SealSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  /** What {@link RetryGuard} checks before it passes a new line of an input. */
  private enum GuardMode {
    NONE,
    HEADER,
    HEADER_AND_RETRIES
  }

  /** An input whose lines all have their outcomes. */
  private record SentInput(Input input, InputSelection selection, List<LastRecord> lastRecords) {}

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
      names = "--accept-unknown-files",
      description =
          "Once, after an upgrade: declare that no file that an earlier release has sent has been moved or edited and will be sent again.")
  private boolean acceptsUnknownFiles;

  @Option(
      names = "--skip-lost-events",
      description =
          "After a restore: accept a --first-sequence that skips numbers, whose events the restore may have lost.")
  private boolean skipsLostEvents;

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
    InputSelector selector = new InputSelector(listFiles());
    try (SealflowClient client = clusterOptions.connect()) {
      AdminClient admin = client.getAdminClient();
      ProducerOptions options = createOptions(admin, selector);
      try (ConnectorProducer producer = client.openProducer(options, SessionStart.OPENING).join();
          RejectionFile rejections = new RejectionFile(rejectedPath)) {
        checkLostEvents(producer);
        Long sealTime =
            sealBefore == null ? null : SealKeys.parseTime(producer.getSource(), sealBefore);
        InputNumbering numbering =
            new InputNumbering(
                getHistory(admin, selector),
                producer.getLastSavedSequence() + 1,
                changed ->
                    admin
                        .storeInputs(source, producerName, producer.getSessionId(), changed)
                        .join());
        if (acceptsUnknownFiles) {
          numbering.acceptUnknownFiles();
        }
        InputSender sender = new InputSender(rejections, spec.commandLine().getErr());
        SentInput sent =
            finishInterruptedInput(selector, numbering, producer, sender)
                ? null
                : sendUnsentLines(selector, numbering, producer, sender, options);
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
        boolean hasOnlyConflicts = sender.hasConflict() && sender.getDuplicateCount() == 0;
        if (sent != null
            && (!hasOnlyConflicts
                || !numbering.forgetConflictingInput(
                    sent.input, producer.getLastSavedSequence() + 1))) {
          completeInput(numbering, sent.input, sent.selection, sent.lastRecords, producer);
        }
        if (rejections.getCount() > 0) {
          throw new CommandException(
              ExitStatus.INVALID_INPUT, rejections.describeRejections(rejectedPath));
        }
      }
    }
    return ExitStatus.SUCCESS;
  }

  private SentInput sendUnsentLines(
      InputSelector selector,
      InputNumbering numbering,
      ConnectorProducer producer,
      InputSender sender,
      ProducerOptions options)
      throws IOException {
    InputSelection selection = selectLines(selector, numbering, producer);
    long sequence = chooseFirstSequence(numbering, selection, producer.getLastSavedSequence() + 1);
    GuardMode guardMode = chooseGuardMode(numbering, sequence, producer, options);
    Input input = beginInput(numbering, selection, sequence, producer);
    sender.setInputImmutable(options.isInputImmutable());
    List<LastRecord> lastRecords =
        sendGuardedInput(selection, producer, input, sender, numbering, guardMode);
    return new SentInput(input, selection, lastRecords);
  }

  /** A skipped sequence number cannot be used later, so lost events must be sent first. */
  private void checkLostEvents(ConnectorProducer producer) {
    if (!producer.isResendDue() || skipsLostEvents) {
      return;
    }
    long nextSequence = producer.getLastSavedSequence() + 1;
    String loss =
        "the cluster has been restored from its archive, and lacks the events of this producer from the sequence number %d on, if it has sent any"
            .formatted(nextSequence);
    if (firstSequence != null && firstSequence > nextSequence) {
      throw new IllegalArgumentException(loss + ". Send those first, or pass --skip-lost-events");
    }
    spec.commandLine().getErr().println("Note: " + loss + ".");
  }

  /** The file to which this command appends its rejections is no input, even if a glob names it. */
  private List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    if (paths.isEmpty() || paths.equals(List.of(Path.of("-")))) {
      return files;
    }
    boolean hasRejectedFile = Files.exists(rejectedPath);
    for (Path path : paths) {
      for (Path file : InputFiles.listFiles(path)) {
        if (!hasRejectedFile || !Files.isSameFile(file, rejectedPath)) {
          files.add(file);
        } else if (file.equals(path)) {
          spec.commandLine().getErr().println("Skipping " + file + ", the file of --rejected.");
        }
      }
    }
    if (files.isEmpty()) {
      throw new IllegalArgumentException("the only file in " + paths + " is that of --rejected");
    }
    if (!isNewInput && firstSequence == null) {
      InputFiles.checkFilesWithoutStreams(files);
    }
    return files;
  }

  /**
   * Returns true if the finished input has been extended to all files of this command. Otherwise,
   * the lines that the files have gained since the interruption form a second input.
   */
  private boolean finishInterruptedInput(
      InputSelector selector,
      InputNumbering numbering,
      ConnectorProducer producer,
      InputSender sender)
      throws IOException {
    Input interrupted = isNewInput || firstSequence != null ? null : numbering.findResumableInput();
    if (interrupted == null
        || Objects.equals(interrupted.fingerprint(), selector.selectAll().fingerprint())) {
      return false;
    }
    InputSelection selection =
        selector.findLinesOf(
            interrupted, numbering, RecordInput.getInputSchema(producer.getSource(), true, true));
    if (selection != null) {
      spec.commandLine().getErr().println("Finishing the interrupted input first.");
    }
    while (selection != null) {
      GuardMode guardMode = getResumedGuardMode(interrupted, producer);
      Input input = beginInput(numbering, selection, interrupted.firstSequence(), producer);
      RepeatableSender repeatable = new RepeatableSender(producer, input, getMaxLatenessMillis());
      try {
        completeInput(
            numbering,
            input,
            selection,
            sendInput(selection, producer, input, sender, repeatable, guardMode),
            producer);
        return Objects.equals(selection.fingerprint(), selector.selectAll().fingerprint());
      } catch (InputFormatException failure) {
        // No attempt has passed this part, so a longer one, which may close a quote, shifts no
        // line.
        selection = selector.extendPart(selection, sender.getCurrentPartIndex());
        if (selection == null) {
          throw failure;
        }
        // The added lines need a later start. If that changes earlier seals, the attempts are void.
        long startMillis = Math.max(input.startMillis(), System.currentTimeMillis());
        if (repeatable.allowsStartAt(startMillis)) {
          numbering.extendInput(selection, startMillis);
        }
        sender.resetDuplicateCount();
      }
    }
    return false;
  }

  private static void completeInput(
      InputNumbering numbering,
      Input input,
      InputSelection selection,
      List<LastRecord> lastRecords,
      ConnectorProducer producer) {
    long nextSequence = producer.getLastSavedSequence() + 1;
    numbering.recordEndSequence(input, nextSequence);
    numbering.recordFiles(input, selection, lastRecords, nextSequence);
    numbering.forgetFinishedInputs(input, selection, nextSequence);
    numbering.completeInput(input);
  }

  private InputSelection selectLines(
      InputSelector selector, InputNumbering numbering, ConnectorProducer producer)
      throws IOException {
    InputSelection all = selector.selectAll();
    if (isNewInput) {
      return all;
    }
    if (firstSequence == null) {
      // Its advice on an interrupted input outranks the refusal of one of that input's files.
      var _ = numbering.findFirstSequence(all.fingerprint(), producer.getLastSavedSequence() + 1);
    }
    InputSelection selection =
        selector.selectUnsent(
            numbering, firstSequence, RecordInput.getInputSchema(producer.getSource(), true, true));
    PrintWriter errors = spec.commandLine().getErr();
    if (selection.getFileCount() < all.getFileCount()) {
      errors.printf(
          "Skipping %,d of %,d files, which were sent before or are named twice. --new-input saves them again.%n",
          all.getFileCount() - selection.getFileCount(), all.getFileCount());
    }
    if (selection.getSkippedLineCount() > 0) {
      errors.printf(
          "Skipping %,d lines that were sent before their files grew.%n",
          selection.getSkippedLineCount());
    }
    return selection;
  }

  private InputHistory getHistory(AdminClient admin, InputSelector selector) {
    return selector.migrateFingerprints(
        admin.describeProducer(source, producerName).join().history());
  }

  private ProducerOptions createOptions(AdminClient admin, InputSelector selector) {
    Long fingerprint = selector.selectAll().fingerprint();
    ProducerOptions options =
        ProducerOptions.of(source, producerName)
            .withMaxBufferedEvents(InputSender.MAX_BUFFERED_EVENTS);
    if (fingerprint == null) {
      return maxLateness == null
          ? options
          : options.withAutoSeal(ProducerOptions.AutoSeal.EVENT_TIME, maxLateness);
    }
    // The lines of repeated files are those that had their numbers before, whatever the gaps.
    InputHistory history = getHistory(admin, selector);
    boolean isRepeated =
        history.inputs().reversed().stream()
            .filter(input -> firstSequence == null || firstSequence == input.firstSequence())
            .filter(input -> fingerprint.equals(input.fingerprint()))
            .limit(1)
            .anyMatch(input -> InputNumbering.ownsSequences(history, input));
    return isRepeated ? options.withImmutableInput() : options;
  }

  private Input beginInput(
      InputNumbering numbering,
      InputSelection selection,
      long sequence,
      ConnectorProducer producer) {
    SealSpec seal = producer.getSource().seal();
    if (maxLateness != null && (seal == null || !seal.isTimed())) {
      throw new IllegalArgumentException(
          "--max-lateness needs a seal with a time field, but source '" + source + "' has none");
    }
    long nextSequence = producer.getLastSavedSequence() + 1;
    return numbering.beginInput(
        selection.fingerprint(),
        selection.getFileSet(),
        sequence,
        System.currentTimeMillis(),
        new Attempt(nextSequence, producer.getSealedRegion(), getMaxLatenessMillis()));
  }

  private @Nullable Long getMaxLatenessMillis() {
    return maxLateness == null ? null : maxLateness.toMillis();
  }

  private long chooseFirstSequence(
      InputNumbering numbering, InputSelection selection, long nextSequence) {
    if (firstSequence != null) {
      return firstSequence;
    }
    long sequence =
        isNewInput
            ? nextSequence
            : numbering.findFirstSequence(selection.fingerprint(), nextSequence);
    if (sequence < nextSequence) {
      spec.commandLine()
          .getErr()
          .println(
              "These files were sent before; saving only what is missing. --new-input saves them again.");
    }
    return sequence;
  }

  /** Only {@code --first-sequence} can give a line the number of another event. */
  private GuardMode chooseGuardMode(
      InputNumbering numbering,
      long sequence,
      ConnectorProducer producer,
      ProducerOptions options) {
    if (firstSequence != null) {
      return options.isInputImmutable() ? GuardMode.NONE : GuardMode.HEADER_AND_RETRIES;
    }
    Input interrupted = numbering.findResumableInput();
    return interrupted != null && interrupted.firstSequence() == sequence
        ? getResumedGuardMode(interrupted, producer)
        : GuardMode.NONE;
  }

  /**
   * An input that began on used numbers stays guarded when it is resumed. Its retries are confirmed
   * once it has saved a new line.
   */
  private static GuardMode getResumedGuardMode(Input interrupted, ConnectorProducer producer) {
    long firstUnusedSequence =
        interrupted.attempts().isEmpty()
            ? interrupted.firstSequence()
            : interrupted.attempts().getFirst().firstSequence();
    if (firstUnusedSequence <= interrupted.firstSequence()) {
      return GuardMode.NONE;
    }
    return firstUnusedSequence <= producer.getLastSavedSequence()
        ? GuardMode.HEADER
        : GuardMode.HEADER_AND_RETRIES;
  }

  private List<LastRecord> sendGuardedInput(
      InputSelection selection,
      ConnectorProducer producer,
      Input input,
      InputSender sender,
      InputNumbering numbering,
      GuardMode guardMode)
      throws IOException {
    try {
      RepeatableSender repeatable = new RepeatableSender(producer, input, getMaxLatenessMillis());
      return sendInput(selection, producer, input, sender, repeatable, guardMode);
    } catch (RetryGuard.RenumberedInputException refusal) {
      // Without a resumed input, the next command would be advised to pass --new-input.
      if (firstSequence != null) {
        var _ = numbering.forgetConflictingInput(input, producer.getLastSavedSequence() + 1);
      }
      throw refusal;
    }
  }

  private List<LastRecord> sendInput(
      InputSelection selection,
      ConnectorProducer producer,
      Input input,
      InputSender sender,
      RepeatableSender repeatable,
      GuardMode guardMode)
      throws IOException {
    sender.allowEmptySurplusCells(
        input.files() != null && input.files().isFromEarlierRelease()
            ? Long.MAX_VALUE
            : producer.getLegacySequenceCount());
    sender.setRequiresValidHeader(!input.isComplete());
    if (input.endSequence() != null) {
      sender.setEndSequence(input.endSequence());
    }
    RecordSender.BatchSender target =
        input.fingerprint() == null ? producer::sendParsedBatch : repeatable;
    long sequence = input.firstSequence();
    if (guardMode != GuardMode.NONE) {
      target = new RetryGuard(producer, target, sequence, guardMode == GuardMode.HEADER);
    }
    if (selection.fingerprint() == null && selection.getFileCount() == 0) {
      sender.sendInput("standard input", System.in, producer, target, sequence);
    }
    List<LastRecord> lastRecords = sender.sendFiles(selection, producer, target, sequence);
    (input.fingerprint() == null ? producer.flushAutoSeal() : repeatable.sealInput()).join();
    return lastRecords;
  }
}
