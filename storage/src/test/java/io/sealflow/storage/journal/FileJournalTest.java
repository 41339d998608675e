package io.sealflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.DiskClaims;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FileJournalTest {
  private static final LogGroup GROUP = new LogGroup(LogGroup.Kind.OUTPUT, 0);
  private static final LogId LOG = GROUP.getLog(0);
  private static final LogId OTHER_LOG = GROUP.getLog(1);
  private static final String FIRST_FILE = "journal/segment-0";
  private static final int FIRST_RECORD_POSITION = 4124;
  private static final int FILE_BYTES = JournalSettings.SMALL.fileBytes();

  private Simulation simulation;
  private SimulatedNode node;
  private FileJournal journal;

  private void startNode(long seed, JournalSettings settings) {
    simulation = new Simulation(seed);
    node =
        simulation.addNode(
            0,
            NodeRole.INGEST,
            context -> journal = FileJournal.open(context.loop(), context.disk(), settings));
  }

  @BeforeEach
  void startNode() {
    startNode(1, JournalSettings.SMALL);
  }

  static LongStream getSeeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void restoresAPrefixOfTheChangesThatIncludesAllSyncedOnes(long seed) {
    startNode(seed, JournalSettings.SMALL);
    RandomGenerator random = simulation.getRandom();
    for (int round = 0; round < 6; round++) {
      List<Map<String, Long>> states = new ArrayList<>(List.of(readState()));
      int[] durableIndex = {0};
      for (int step = random.nextInt(300); step > 0; step--) {
        applyRandomChange(random);
        states.add(readState());
        int index = states.size() - 1;
        if (random.nextInt(4) == 0) {
          journal.sync(() -> durableIndex[0] = index);
        }
        simulation.runFor(Duration.ofNanos(random.nextLong(random.nextBoolean() ? 9_000_000 : 9)));
      }
      if (random.nextBoolean()) {
        node.losePower();
      }
      node.restart();
      assertThat(states.subList(durableIndex[0], states.size())).contains(readState());
      if (random.nextBoolean()) {
        Map<String, Long> expected = readState();
        syncJournal();
        node.loseUnsyncedData();
        node.restart();
        assertThat(readState()).isEqualTo(expected);
      }
    }
  }

  /** Entries pass through the queue, the write buffer and their files, and are compacted. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void returnsTheEntriesOfAMapWhereverTheyAreStored(long seed) {
    startNode(seed, JournalSettings.SMALL);
    RandomGenerator random = simulation.getRandom();
    TreeMap<Long, LogEntry> expected = new TreeMap<>();
    for (int step = 0; step < 400; step++) {
      long offset = random.nextLong(200);
      if (random.nextInt(40) == 0) {
        journal.dropSuffix(LOG, offset);
        expected.tailMap(offset).clear();
      } else if (random.nextInt(40) == 0) {
        journal.dropPrefix(LOG, offset / 2);
      } else {
        byte[] batch = new byte[random.nextInt(random.nextInt(10) == 0 ? 10_000 : 1000)];
        random.nextBytes(batch);
        expected.put(offset, new LogEntry.Rows(batch));
        journal.append(LOG, offset, step, expected.get(offset));
      }
      expected.headMap(journal.getStartOffset(LOG)).clear();
      simulation.runFor(Duration.ofMillis(random.nextInt(3) * 15L));
      for (long probe : new long[] {offset, random.nextLong(-3, 200)}) {
        assertThat(getBatch(journal.read(LOG, probe))).isEqualTo(getBatch(expected.get(probe)));
      }
      assertThat(journal.getEndOffset(LOG))
          .isEqualTo(expected.isEmpty() ? journal.getStartOffset(LOG) : expected.lastKey() + 1);
    }
  }

  @Test
  void recyclesFilesAlthoughOneOldEntryIsRetained() {
    journal.append(OTHER_LOG, 0, 7, createEntry(7, 100));
    for (long offset = 0; offset < 3000; offset++) {
      journal.append(LOG, offset, offset, createEntry(offset, 1000));
      journal.dropPrefix(LOG, offset - 10);
      simulation.runFor(Duration.ofMillis(5));
    }
    assertThat(node.getDisk().getUsedBytes()).isLessThan(10L * FILE_BYTES);
    node.restart();
    assertThat(readValue(OTHER_LOG, 0)).isEqualTo(7);
    assertThat(journal.getStartOffset(LOG)).isEqualTo(2989);
    assertThat(journal.contains(LOG, 2988)).isFalse();
  }

  @Test
  void fewOldEntriesDoNotDoubleTheFiles() {
    for (long offset = 0; offset < 4000; offset++) {
      journal.append(LOG, offset, offset, createEntry(offset, 1000));
      if (offset % 100 == 0) {
        journal.append(OTHER_LOG, offset / 100, 0, createEntry(offset, 8));
      }
      journal.dropPrefix(LOG, offset - 1000);
      simulation.runFor(Duration.ofMillis(20));
    }
    // The retained entries fill 39 files.
    assertThat(node.getDisk().getUsedBytes()).isLessThan(50L * FILE_BYTES);
    assertThat(readValue(OTHER_LOG, 0)).isZero();
  }

  @Test
  void deletesItsFreeFilesWhenOtherDataFillsTheDisk() {
    for (long offset = 0; offset < 1500; offset++) {
      journal.append(LOG, offset, offset, createEntry(offset, 1000));
      syncJournal();
    }
    journal.dropPrefix(LOG, 1500);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(node.getDisk().getUsedBytes()).isGreaterThan(40L * FILE_BYTES);

    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes());
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(node.getContext().disk().getFreeBytes())
        .isGreaterThan(2 * JournalSettings.SMALL.reserveBytes());
  }

  @Test
  void reusesItsFilesAlthoughTheWorkersUnusedCachesExceedTheDisk() {
    long diskBytes = 200L * FILE_BYTES;
    node.getDisk().setCapacityBytes(diskBytes);
    node.getContext().disk().getClaims().setOwnClaim(new DiskClaim(1, 0, 0, diskBytes, 0, 0));
    Set<String> fileNames = new HashSet<>();
    for (long offset = 0; offset < 3000; offset++) {
      journal.append(LOG, offset, offset, createEntry(offset, 1000));
      journal.dropPrefix(LOG, offset - offset % 300);
      simulation.runFor(Duration.ofMillis(5));
      fileNames.addAll(node.getDisk().getFileSizes().keySet());
    }
    // The 300 entries between two truncations fill 12 files, and all entries 112.
    assertThat(fileNames).hasSizeLessThan(20);
  }

  @Test
  void leavesSpaceForTheStateOfAllIngestNodesBacklogs() {
    long diskBytes = 200L * FILE_BYTES;
    node.getDisk().setCapacityBytes(diskBytes);
    DiskClaim workers = new DiskClaim(1, 0, 0, diskBytes, 0, 0);
    node.getContext().disk().getClaims().setOwnClaim(workers.addClaim(DiskClaim.JOURNAL_ONLY));
    LogId sourceLog = new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0);
    for (long offset = 0; offset * 1000 < diskBytes / 2; offset++) {
      journal.append(sourceLog, offset, offset, createEntry(offset, 1000));
      simulation.runFor(Duration.ofMillis(5));
    }
    assertThat(journal.hasCredit()).isTrue();

    DiskClaims claims = node.getContext().disk().getClaims();
    claims.setOwnClaim(claims.getTotalClaim().addClaim(DiskClaim.JOURNAL_ONLY));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(journal.hasCredit()).isFalse();
  }

  /** A small disk gets smaller files than release 0.4.0 wrote. */
  @Test
  void reusesNoLargerFileOfAnEarlierStart() {
    JournalSettings[] settings = {
      new JournalSettings(4 * FILE_BYTES, 4 << 10, 64L << 30, 256 << 10, Duration.ofMillis(2))
    };
    simulation = new Simulation(1);
    node =
        simulation.addNode(
            0,
            NodeRole.INGEST,
            context -> journal = FileJournal.open(context.loop(), context.disk(), settings[0]));
    for (long offset = 0; offset < 4000; offset++) {
      if (offset == 2000) {
        syncJournal();
        settings[0] = JournalSettings.SMALL;
        node.restart();
      }
      journal.append(LOG, offset, offset, createEntry(offset, 1000));
      journal.dropPrefix(LOG, offset - offset % 800);
      simulation.runFor(Duration.ofMillis(5));
    }

    assertThat(node.getDisk().getFileSizes().values()).allMatch(size -> size <= FILE_BYTES);
    assertThat(readValue(LOG, 3200)).isEqualTo(3200);
  }

  @Test
  void omitsOnlyTheCorruptEntryOfSyncedData() {
    for (long offset = 0; offset < 3; offset++) {
      journal.append(LOG, offset, offset, createEntry(offset, 100));
      syncJournal();
    }
    node.getDisk().corrupt(FIRST_FILE, FIRST_RECORD_POSITION + 17);
    node.getDisk().corrupt(FIRST_FILE, 9);
    node.restart();
    assertThat(journal.contains(LOG, 0)).isFalse();
    assertThat(readValue(LOG, 1)).isEqualTo(1);
    assertThat(readValue(LOG, 2)).isEqualTo(2);
  }

  @Test
  void truncatesATornGroupCommitAtItsFirstDamage() {
    for (long offset = 0; offset < 3; offset++) {
      journal.append(LOG, offset, offset, createEntry(offset, 100));
    }
    syncJournal();
    node.getDisk().corrupt(FIRST_FILE, FIRST_RECORD_POSITION + 250);
    node.restart();
    assertThat(journal.getEndOffset(LOG)).isEqualTo(1);
  }

  @Test
  void reportsAnEntryThatAReadFindsCorrupt() {
    List<LogPosition> reported = new ArrayList<>();
    journal.addCorruptionListener(reported::add);
    journal.append(LOG, 0, 0, createEntry(0, 100));
    journal.append(LOG, 1, 1, createEntry(1, 8000));
    syncJournal();
    node.getDisk().corrupt(FIRST_FILE, FIRST_RECORD_POSITION + 80);
    assertThat(journal.read(LOG, 0)).isNull();
    assertThat(journal.contains(LOG, 0)).isFalse();
    assertThat(reported).containsExactly(new LogPosition(LOG, 0));
  }

  @Test
  void withdrawsCreditAtTheBudgetAndRestoresItAfterTruncation() {
    startNode(1, JournalSettings.SMALL.withBudgetBytes(6L * FILE_BYTES));
    long offset = 0;
    for (; journal.hasCredit(); offset++) {
      journal.append(LOG, offset, offset, createEntry(offset, 1000));
      syncJournal();
    }
    assertThat(offset).isBetween(100L, 200L);
    assertThat(journal.isFull(LOG, offset)).isFalse();
    journal.dropPrefix(LOG, offset);
    simulation.runUntil(journal::hasCredit, Duration.ofSeconds(1));
  }

  @Test
  void storesAnEntryThatIsLargerThanAFile() {
    journal.append(LOG, 0, 0, createEntry(0, 10));
    journal.append(LOG, 1, 1, createEntry(1, 3 * FILE_BYTES));
    journal.append(LOG, 2, 2, createEntry(2, 10));
    syncJournal();
    node.loseUnsyncedData();
    node.restart();
    assertThat(LongStream.range(0, 3).map(offset -> readValue(LOG, offset)))
        .containsExactly(0L, 1L, 2L);
  }

  @Test
  void refusesAnUnknownFormatVersionWithoutWriting() {
    Disk disk = node.getContext().disk().openDirectory("future");
    DiskFile file = disk.openDirectory("journal").openFile("segment-0");
    ByteBuffer header = ByteBuffer.allocate(28).putInt(0x53464a4c).putInt(99).putLong(1).putLong(1);
    file.write(0, header.putInt(Checksums.computeCrc32c(header, 0, 24)).flip());
    assertThatThrownBy(() -> FileJournal.open(node.getLoop(), disk, JournalSettings.SMALL))
        .hasMessageContaining("format version 99");
    assertThat(file.getSize()).isEqualTo(28);
  }

  private void applyRandomChange(RandomGenerator random) {
    LogId log = GROUP.getLog(random.nextInt(3));
    long endOffset = journal.getEndOffset(log);
    long value = random.nextLong();
    int choice = random.nextInt(100);
    if (choice < 80) {
      long offset = Math.max(0, endOffset + (choice < 70 ? 0 : random.nextInt(-5, 200)));
      journal.append(log, offset, value, createEntry(value, 8 + random.nextInt(3000)));
    } else if (choice < 90) {
      journal.dropPrefix(log, log.index() == 0 ? 1 : endOffset - random.nextInt(-2, 10));
    } else if (choice < 94) {
      journal.dropSuffix(log, Math.max(0, endOffset - random.nextInt(5)));
    } else if (choice < 99) {
      journal.setAttachment(log, ByteBuffer.allocate(8).putLong(value).array());
    } else {
      journal.dropLog(log);
    }
  }

  private Map<String, Long> readState() {
    Map<String, Long> state = new TreeMap<>();
    for (LogId log : journal.getLogs()) {
      if (journal.getStartOffset(log) > 0) {
        state.put(log + " start", journal.getStartOffset(log));
      }
      byte[] attachment = journal.getAttachment(log);
      if (attachment != null) {
        state.put(log + " attachment", ByteBuffer.wrap(attachment).getLong());
      }
      for (long offset = journal.getStartOffset(log);
          offset < journal.getEndOffset(log);
          offset++) {
        if (journal.contains(log, offset)) {
          assertThat(journal.getTag(log, offset, 0)).isEqualTo(readValue(log, offset));
          state.put(log + " " + offset, journal.getTag(log, offset, 0));
        }
      }
    }
    return state;
  }

  private long readValue(LogId log, long offset) {
    return ByteBuffer.wrap(((LogEntry.Rows) journal.read(log, offset)).batch()).getLong();
  }

  private static byte @Nullable [] getBatch(@Nullable LogEntry entry) {
    return entry instanceof LogEntry.Rows(byte[] batch) ? batch : null;
  }

  private void syncJournal() {
    AtomicBoolean durable = new AtomicBoolean();
    journal.sync(() -> durable.set(true));
    simulation.runUntil(durable::get, Duration.ofSeconds(1));
  }

  private static LogEntry createEntry(long value, int byteCount) {
    return new LogEntry.Rows(ByteBuffer.allocate(byteCount).putLong(value).array());
  }
}
