package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sources whose new events no stage gets while {@code pipelineVersion} is active, because the
 * outdated rules of that version could compute wrong records from them. They get no seal steps, and
 * a replacement's barrier precedes those events.
 */
public record HeldSources(int pipelineVersion, List<Hold> holds) implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.HELD_SOURCES, 0, 0);

  /**
   * The hold of one source.
   *
   * @param lastEpochs by log index, the last epoch whose entries are read; 0 beyond its length
   */
  public record Hold(int source, long[] lastEpochs) {
    /** Returns a hold of the entries of all writers that open a log of {@code source} later. */
    public static Hold createNow(ClusterMetadata metadata, int source) {
      LogGroup group = new LogGroup(LogGroup.Kind.SOURCE, source);
      long[] epochs = new long[metadata.getProducerSet(source).producerCount()];
      Arrays.setAll(epochs, index -> metadata.getWrittenLog(group.getLog(index)).epoch());
      return new Hold(source, epochs);
    }

    /** Returns the logs that existed when the hold began. */
    public List<LogId> getLogs() {
      LogGroup group = new LogGroup(LogGroup.Kind.SOURCE, source);
      return IntStream.range(0, lastEpochs.length).mapToObj(group::getLog).toList();
    }
  }

  /** Returns the holds that are in effect. */
  public static List<Hold> getHolds(ClusterMetadata metadata) {
    HeldSources held = metadata.getRecord(KEY, HeldSources.class);
    return held == null || held.pipelineVersion != metadata.getVersions().getActive().number()
        ? List.of()
        : held.holds;
  }

  public static @Nullable Hold findHold(ClusterMetadata metadata, int source) {
    return getHolds(metadata).stream()
        .filter(hold -> hold.source == source)
        .findFirst()
        .orElse(null);
  }

  /** Returns the offset of the first held entry of {@code log}, or {@link Long#MAX_VALUE}. */
  public static long getReadLimit(ClusterMetadata metadata, LogId log) {
    Hold hold = findHold(metadata, log);
    if (hold == null) {
      return Long.MAX_VALUE;
    }
    long lastEpoch = log.index() < hold.lastEpochs.length ? hold.lastEpochs[log.index()] : 0;
    return metadata.getWrittenLog(log).segments().stream()
        .filter(segment -> segment.epoch() > lastEpoch && segment.epoch() != WrittenLog.LOST_EPOCH)
        .mapToLong(WrittenLog.Segment::startOffset)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether a log of {@code source} has entries beyond its limit. None may be open. */
  public static boolean hasHeldEntries(ClusterMetadata metadata, int source) {
    LogGroup group = new LogGroup(LogGroup.Kind.SOURCE, source);
    return IntStream.range(0, metadata.getProducerSet(source).producerCount())
        .mapToObj(group::getLog)
        .anyMatch(log -> metadata.getWrittenLog(log).baseOffset() > getReadLimit(metadata, log));
  }

  /**
   * Returns the metadata version that a replica needs before it acts on the record of {@code log},
   * so that it knows {@link #getReadLimit}; 0 unless the log is held.
   */
  public static long getRequiredVersion(ClusterMetadata metadata, LogId log) {
    return findHold(metadata, log) == null
        ? 0
        : metadata.getRecordVersion(RecordKey.ofWrittenLog(log));
  }

  private static @Nullable Hold findHold(ClusterMetadata metadata, LogId log) {
    return log.group().kind() == LogGroup.Kind.SOURCE
        ? findHold(metadata, log.group().index())
        : null;
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
