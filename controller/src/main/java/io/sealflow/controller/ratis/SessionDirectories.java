package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.DiskSummary;
import io.sealflow.controller.ratis.RatisMessages.Position;
import io.sealflow.protocol.env.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  record Contents(DiskSummary summary, History history) {}

  private final Path root;

  SessionDirectories(Path root) {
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
    History best = History.EMPTY;
    long highestGeneration = 0;
    boolean isDamaged = false;
    for (Path directory : listDirectories()) {
      long generation = Long.parseLong(directory.getFileName().toString().split("-", 2)[0]);
      highestGeneration = Math.max(highestGeneration, generation);
      try {
        History history = readSession(directory, generation);
        best = history.origin().compareTo(best.origin()) > 0 ? history : best;
      } catch (IOException failure) {
        LOGGER.warn(
            "Ignoring the damaged controller data in {}: {}", directory, failure.toString());
        isDamaged = true;
      }
    }
    return new Contents(new DiskSummary(best.origin(), highestGeneration, isDamaged), best);
  }

  private List<Path> listDirectories() throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .filter(path -> path.getFileName().toString().matches("\\d+-\\p{XDigit}{16}"))
          .toList();
    }
  }

  private static History readSession(Path directory, long generation) throws IOException {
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
      return History.EMPTY;
    }
    History snapshot = History.readFile(snapshotFile);
    TermIndex last = getTermIndex(snapshotFile);
    List<byte[]> commands = new ArrayList<>(snapshot.commands());
    Map<Long, LogEntryProto> entries = readEntries(files);
    for (LogEntryProto entry = entries.get(last.getIndex() + 1);
        entry != null && entry.getTerm() >= last.getTerm();
        entry = entries.get(last.getIndex() + 1)) {
      last = TermIndex.valueOf(entry);
      byte[] command = RatisServer.getCommand(entry);
      if (command != null) {
        commands.add(command);
      }
    }
    long commandCount = snapshot.stateCommandCount() + commands.size();
    // A generation without a command may never have formed, so it ranks as the log that founded it.
    Position position =
        commandCount == snapshot.originCommandCount()
            ? snapshot.origin()
            : new Position(generation, last.getTerm(), last.getIndex());
    return new History(
        position, commandCount, snapshot.stateCommandCount(), snapshot.state(), commands);
  }

  private static TermIndex getTermIndex(Path snapshotFile) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshotFile.toFile());
  }

  private static Map<Long, LogEntryProto> readEntries(List<Path> files) throws IOException {
    Map<Long, LogEntryProto> entries = new HashMap<>();
    for (Path file : files) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
      if (segment != null) {
        LogSegment.readSegmentFile(
            file.toFile(),
            segment.getStartEnd(),
            RatisSettings.MAX_APPEND_SIZE,
            CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> entries.put(entry.getIndex(), entry));
      }
    }
    return entries;
  }
}
