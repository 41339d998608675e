package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.DiskSummary;
import io.sealflow.protocol.env.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's data: one Ratis storage directory for each session. Ratis never reopens one. The
 * directories of earlier sessions are only read, and deleted once a later session has caught up.
 */
final class SessionDirectories {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionDirectories.class);

  /** The most advanced log of all sessions, as the start of a new generation. */
  record Contents(DiskSummary summary, LogReplay replay, long session) {}

  private final Path root;
  private final Supplier<Consensus.ReplayedState> stateFactory;

  SessionDirectories(Path root, Supplier<Consensus.ReplayedState> stateFactory) {
    this.stateFactory = stateFactory;
    this.root = root.toAbsolutePath();
  }

  Path getRoot() {
    return root;
  }

  Path getDirectory(long generationNumber, long session) {
    return root.resolve("%d-%016x".formatted(generationNumber, session));
  }

  void deleteAllExcept(Path keptDirectory) throws IOException {
    for (Path directory : listDirectories()) {
      if (!directory.equals(keptDirectory)) {
        FileUtils.deleteFully(directory);
      }
    }
  }

  /** Reads all sessions; no Ratis server may be running. A damaged log ends before the damage. */
  Contents readContents() throws IOException {
    DurableFiles.createDirectories(root);
    LogReplay best = createEmptyReplay();
    long bestSession = 0;
    long highestGeneration = 0;
    boolean isDamaged = false;
    for (Path directory : listDirectories()) {
      String[] nameParts = directory.getFileName().toString().split("-", 2);
      long generation = Long.parseLong(nameParts[0]);
      highestGeneration = Math.max(highestGeneration, generation);
      try {
        LogReplay replay = readSession(directory, generation);
        if (replay.getPosition().compareTo(best.getPosition()) > 0) {
          best = replay;
          bestSession = Long.parseUnsignedLong(nameParts[1], 16);
        }
      } catch (IOException failure) {
        LOGGER.warn(
            "Ignoring the damaged controller data in {}: {}", directory, failure.toString());
        isDamaged = true;
      }
    }
    return new Contents(
        new DiskSummary(best.getPosition(), highestGeneration, isDamaged, best.getHistorySummary()),
        best,
        bestSession);
  }

  private LogReplay createEmptyReplay() {
    return new LogReplay(stateFactory.get(), 0, History.EMPTY, TermIndex.valueOf(0, 0));
  }

  private List<Path> listDirectories() throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .filter(path -> path.getFileName().toString().matches("\\d+-\\p{XDigit}{16}"))
          .toList();
    }
  }

  private LogReplay readSession(Path directory, long generation) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files = paths.filter(Files::isRegularFile).toList();
    }
    Path snapshotFile =
        files.stream()
            .filter(file -> file.endsWith("sm/" + file.getFileName()))
            .filter(
                file ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getFileName().toString())
                        .matches())
            .max(Comparator.comparing(SessionDirectories::getTermIndex))
            .orElse(null);
    if (snapshotFile == null) {
      return createEmptyReplay();
    }
    LogReplay replay =
        new LogReplay(
            stateFactory.get(),
            generation,
            History.readFile(snapshotFile),
            getTermIndex(snapshotFile));
    readEntries(files, replay::applyEntry);
    return replay;
  }

  private static TermIndex getTermIndex(Path snapshotFile) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshotFile.toFile());
  }

  private static void readEntries(List<Path> files, Consumer<LogEntryProto> consumer)
      throws IOException {
    List<LogSegmentPath> segments =
        files.stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    for (LogSegmentPath segment : segments) {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RatisSettings.MAX_APPEND_SIZE,
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          consumer);
    }
  }
}
