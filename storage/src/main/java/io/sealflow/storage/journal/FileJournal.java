package io.sealflow.storage.journal;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Journal} in recycled, append-only files with an index in memory. */
public final class FileJournal implements Journal {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileJournal.class);

  private static final byte[] NO_PAYLOAD = {};
  private static final Duration MAINTENANCE_PERIOD = Duration.ofMillis(100);

  private final JournalFiles files;
  private final GroupCommitter committer;
  private final JournalSpace space;
  private final JournalCompactor compactor;
  private final JournalScrubber scrubber;
  private final LogMap<LogIndex> indexes = new LogMap<>();
  private final WriteBuffer writeBuffer;
  private final List<Consumer<LogPosition>> corruptionListeners = new ArrayList<>();
  private byte[] readBuffer = NO_PAYLOAD;
  private boolean wasSyncRequested;

  private FileJournal(EventLoop loop, Disk directory, JournalSettings settings) {
    files = new JournalFiles(loop, directory, settings);
    files.scanRecords(this::replayRecord);
    writeBuffer = new WriteBuffer(settings.cacheBytes());
    scrubber = new JournalScrubber(files, indexes, this::loadRecord);
    committer =
        new GroupCommitter(
            loop, files, writeBuffer, settings.minSyncInterval(), this::relocateRecord);
    space = new JournalSpace(settings, files, committer, indexes, directory.getClaims());
    compactor = new JournalCompactor(files, committer, indexes, space, this::copyRecord);
  }

  /** Opens or creates the journal in the subdirectory {@code journal} of {@code disk}. */
  public static FileJournal open(EventLoop loop, Disk disk, JournalSettings settings) {
    FileJournal journal = new FileJournal(loop, disk.openDirectory("journal"), settings);
    journal.space.measureUsage();
    loop.scheduleRepeating(MAINTENANCE_PERIOD, journal::runMaintenance);
    return journal;
  }

  public Map<LogGroup, Long> getRetainedBytes() {
    Map<LogGroup, Long> groupBytes = new LinkedHashMap<>();
    for (LogIndex index : indexes.getValues()) {
      groupBytes.merge(index.log.group(), index.getLiveBytes(), Long::sum);
    }
    return groupBytes;
  }

  public void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_journal_used_bytes", Map.of(), (double) files.getUsedBytes());
    samples.add("sealflow_journal_live_bytes", Map.of(), (double) space.getLiveBytes());
    getRetainedBytes()
        .forEach(
            (group, bytes) ->
                samples.add(
                    "sealflow_journal_retained_bytes",
                    Map.of("group", group.kind() + "-" + group.index()),
                    bytes.doubleValue()));
    samples.add("sealflow_journal_has_credit", Map.of(), hasCredit() ? 1 : 0);
    samples.add("sealflow_journal_scrub_passes_total", Map.of(), (double) scrubber.getPassCount());
    samples.add("sealflow_journal_syncs_total", Map.of(), (double) committer.getSyncCount());
    samples.add(
        "sealflow_journal_written_bytes_total", Map.of(), (double) committer.getWrittenBytes());
  }

  @Override
  public void append(LogId log, long offset, long tag, LogEntry entry) {
    int byteCount = (int) EntrySizes.estimateBytes(entry);
    LogIndex index = getOrCreateIndex(log);
    JournalRecord record =
        new JournalRecord(JournalRecord.Type.ENTRY, index.log, offset, tag, byteCount);
    record.pendingEntry = entry;
    committer.enqueue(record);
    index.apply(record);
  }

  @Override
  public void sync(Runnable onDurable) {
    wasSyncRequested = true;
    committer.sync(onDurable);
  }

  @Override
  public long getQueuedBytes() {
    return space.getQueuedBytes();
  }

  @Override
  public boolean contains(LogId log, long offset) {
    return findEntry(log, offset) != null;
  }

  @Override
  public long getTag(LogId log, long offset, long absentTag) {
    LogIndex index = indexes.get(log);
    return index == null ? absentTag : index.getTag(offset, absentTag);
  }

  @Override
  public @Nullable LogEntry read(LogId log, long offset) {
    LogEntry entry = readStoredEntry(log, offset);
    return switch (entry) {
      case LogEntry.EventsWithoutDigests events -> events.toEvents();
      case LogEntry.CutWithoutDependencies cut -> cut.toCut();
      case null, default -> entry;
    };
  }

  private @Nullable LogEntry readStoredEntry(LogId log, long offset) {
    JournalRecord record = findEntry(log, offset);
    if (record == null) {
      return null;
    }
    if (!Locations.isInFile(record.location)) {
      JournalRecord queued = committer.getQueuedRecord(record.location);
      return queued.pendingEntry != null
          ? queued.pendingEntry
          : GroupCommitter.ENTRY_CODEC.decode(requireNonNull(queued.pendingPayload));
    }
    growReadBuffer(record);
    return writeBuffer.readRecord(files.getFile(record.location), record, readBuffer)
            || loadRecord(record)
        ? GroupCommitter.ENTRY_CODEC.decode(
            new WireReader(readBuffer, RecordFormat.HEADER_BYTES, record.payloadLength))
        : null;
  }

  @Override
  public long getStartOffset(LogId log) {
    LogIndex index = indexes.get(log);
    return index == null ? 0 : index.getStartOffset();
  }

  @Override
  public long getEndOffset(LogId log) {
    LogIndex index = indexes.get(log);
    return index == null ? 0 : index.getEndOffset();
  }

  @Override
  public void dropPrefix(LogId log, long offset) {
    if (offset > getStartOffset(log)) {
      addRecord(JournalRecord.Type.DROP_PREFIX, log, offset, NO_PAYLOAD);
    }
  }

  @Override
  public void dropSuffix(LogId log, long offset) {
    if (offset < getEndOffset(log)) {
      addRecord(JournalRecord.Type.DROP_SUFFIX, log, offset, NO_PAYLOAD);
    }
  }

  @Override
  public void dropLog(LogId log) {
    if (indexes.get(log) != null) {
      addRecord(JournalRecord.Type.DROP_LOG, log, 0, NO_PAYLOAD);
    }
  }

  @Override
  public void setAttachment(LogId log, byte[] attachment) {
    addRecord(JournalRecord.Type.ATTACHMENT, log, 0, attachment);
  }

  @Override
  public byte @Nullable [] getAttachment(LogId log) {
    return readValue(log, JournalRecord.ATTACHMENT_KEY);
  }

  @Override
  public void setWatermark(LogId log, byte[] watermark) {
    addRecord(JournalRecord.Type.WATERMARK, log, 0, watermark);
  }

  @Override
  public byte @Nullable [] getWatermark(LogId log) {
    return readValue(log, JournalRecord.WATERMARK_KEY);
  }

  private byte @Nullable [] readValue(LogId log, long key) {
    LogIndex index = indexes.get(log);
    JournalRecord record = index == null ? null : index.findRecord(key);
    return record == null ? null : readPayload(record);
  }

  @Override
  public List<LogId> getLogs() {
    return indexes.getValues().stream().map(index -> index.log).toList();
  }

  @Override
  public boolean hasCredit() {
    return space.hasCredit();
  }

  @Override
  public boolean hasCredit(LogId log, long offset) {
    return space.hasCredit(log, offset);
  }

  @Override
  public boolean isFull(LogId log, long offset) {
    return space.isFull(log, offset);
  }

  /** Returns whether the journal has been full in the last seconds, or limits leading logs. */
  public boolean isShortOfSpace() {
    return space.isContended() || space.isLeadLimited();
  }

  /** Returns whether the free disk space is a lower limit than the budget. */
  public boolean isLimitedByDisk() {
    return space.isLimitedByDisk();
  }

  /** Returns whether the heap limits the number of entries before their size reaches a limit. */
  public boolean isIndexFull() {
    return space.isIndexFull();
  }

  @Override
  public boolean hasReserve(ReserveUse use) {
    return space.hasReserve(use);
  }

  @Override
  public void setLeadOffsets(ToLongFunction<LogId> leadOffsets, ToLongFunction<LogId> stepOffsets) {
    space.setLeadOffsets(leadOffsets, stepOffsets);
  }

  @Override
  public boolean isLeadLimited() {
    return space.isLeadLimited();
  }

  @Override
  public boolean hasSpaceForLaggingLogs() {
    return space.hasSpaceForLaggingLogs();
  }

  @Override
  public boolean blocksSeal() {
    return space.blocksSeal();
  }

  /** Replaces the budget of the settings. */
  public void setBudgetBytes(long budgetBytes) {
    space.setBudgetBytes(budgetBytes);
  }

  @Override
  public void addCorruptionListener(Consumer<LogPosition> listener) {
    corruptionListeners.add(listener);
  }

  private @Nullable JournalRecord findEntry(LogId log, long offset) {
    LogIndex index = indexes.get(log);
    return index == null || offset < 0 ? null : index.findRecord(offset);
  }

  private void addRecord(JournalRecord.Type type, LogId log, long offset, byte[] payload) {
    JournalRecord record = new JournalRecord(type, log, offset, 0, payload.length);
    record.pendingPayload = payload;
    committer.enqueue(record);
    applyRecord(record);
  }

  private void replayRecord(JournalRecord record) {
    files.getFile(record.location).listRecord(getOrCreateIndex(record.log).log, record.getKey());
    applyRecord(record);
  }

  private void relocateRecord(JournalRecord record, long oldLocation) {
    LogIndex index = indexes.get(record.log);
    if (index != null) {
      index.relocateRecord(record, oldLocation);
    }
  }

  private void applyRecord(JournalRecord record) {
    getOrCreateIndex(record.log).apply(record);
    if (record.type == JournalRecord.Type.DROP_LOG) {
      indexes.set(record.log, null);
    }
  }

  private LogIndex getOrCreateIndex(LogId log) {
    LogIndex index = indexes.get(log);
    if (index == null) {
      index = new LogIndex(log, files);
      indexes.set(log, index);
    }
    return index;
  }

  /** Returns a copy of the payload of a live record, or null if it is corrupt. */
  private byte @Nullable [] readPayload(JournalRecord record) {
    if (!Locations.isInFile(record.location)) {
      return committer.getQueuedRecord(record.location).pendingPayload;
    }
    if (record.type == JournalRecord.Type.DROP_PREFIX) {
      return NO_PAYLOAD;
    }
    return loadRecord(record)
        ? Arrays.copyOfRange(readBuffer, RecordFormat.HEADER_BYTES, record.getSize())
        : null;
  }

  /** Fills {@link #readBuffer}; removes and reports a corrupt record, and then returns false. */
  private boolean loadRecord(JournalRecord record) {
    JournalFile file = files.getFile(record.location);
    growReadBuffer(record);
    if (file.readRecord(record, readBuffer)) {
      return true;
    }
    LOGGER.warn(
        "{} {} of log {} is corrupt in {}", record.type, record.offset, record.log, file.name);
    requireNonNull(indexes.get(record.log)).remove(record);
    if (record.type == JournalRecord.Type.ENTRY) {
      LogPosition position = new LogPosition(record.log, record.offset);
      corruptionListeners.forEach(listener -> listener.accept(position));
    }
    return false;
  }

  private void growReadBuffer(JournalRecord record) {
    if (readBuffer.length < record.getSize()) {
      readBuffer = new byte[Math.max(record.getSize(), 2 * readBuffer.length)];
    }
  }

  private void runMaintenance() {
    scrubber.scrubNextRecords();
    committer.setSyncExpected(wasSyncRequested);
    wasSyncRequested = false;
    files.deleteExcessFile();
    space.refreshUsage();
    compactor.reclaimOldestFile();
  }

  /** Queues a copy of a live record in a file, unless it is corrupt. */
  private void copyRecord(JournalRecord record) {
    byte[] payload = readPayload(record);
    if (payload != null) {
      long fileLocation = record.location;
      record.pendingPayload = payload;
      committer.enqueue(record);
      relocateRecord(record, fileLocation);
    }
  }
}
