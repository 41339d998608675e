package io.sealflow.controller.seal;

import io.sealflow.controller.agent.NodeMessages.LogReport;
import io.sealflow.controller.agent.NodeMessages.NodeReport;
import io.sealflow.controller.agent.NodeMessages.ResendMarks;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.protocol.control.AdminRequests.SourceLogStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ArchivedMarkPage;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RetiredProducer;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's table of all producers' committed marks. It is not replicated: a new leader rebuilds
 * it from the records of the logs, their archived marks and the reports of the ingest nodes.
 */
public final class SealProgress {
  private static final Duration RESEND_INTERVAL = Duration.ofMillis(500);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final List<SourceProgress> sources = new ArrayList<>();
  private final List<MarkArchiver> archivers = new ArrayList<>();
  private Runnable changeListener = () -> {};

  public SealProgress(LeaderContext context) {
    this.context = context;
    metadata = context.getMetadata();
    loadSources();
    context.addMetadataListener(this::handleChange);
    context.getMetrics().addCollector(this::collectMetrics);
  }

  /** Returns the sources by index; empty before deployment. */
  List<SourceProgress> getSources() {
    return sources;
  }

  /** Returns the members of all sources. */
  List<ProducerEntry> getMembers() {
    return sources.stream().flatMap(source -> source.getMembers().stream()).toList();
  }

  SourceProgress findSource(String name) {
    return sources.get(TopologyLookup.findSource(metadata, name));
  }

  /** Sets the listener that is called when more of a source may have become closable. */
  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns the highest reported committed offset of a producer's log. */
  public long getCommittedOffset(LogId log) {
    ProducerEntry producer = findProducer(log.group().index(), log.index());
    return producer == null ? 0 : producer.committedOffset;
  }

  boolean hasContactSince(LogId log, long nanos) {
    ProducerEntry producer = findProducer(log.group().index(), log.index());
    return producer != null && producer.lastContactNanos >= nanos;
  }

  void recordUnclosedBytes(LogId log, long byteCount) {
    ProducerEntry producer = findProducer(log.group().index(), log.index());
    if (producer != null) {
      archivers.get(log.group().index()).recordUnclosedBytes(producer, byteCount);
    }
  }

  /** Returns the offset below which {@link #getMaxEventTime} covers a producer's log. */
  public long getEventTimesOffset(LogId log) {
    ProducerEntry producer = findProducer(log.group().index(), log.index());
    return producer == null ? 0 : producer.eventTimesOffset;
  }

  /**
   * Returns a time that no reported event of a source exceeds, or {@link Long#MIN_VALUE}. Release
   * c5113af recorded no event times, so its events count as not later than the wall clock.
   */
  public long getMaxEventTime(int source) {
    long maxTime = getEventTimeBound(source).maxTime();
    return hasUnknownEventTimes(source)
        ? Math.max(maxTime, context.getLoop().getWallClockMillis())
        : maxTime;
  }

  /** Returns whether a source that is sealed on time may have events of release c5113af. */
  public boolean hasUnknownEventTimes(int source) {
    SealSpec seal = sources.get(source).getSource().seal();
    return seal != null && seal.isTimed() && !getEventTimeBound(source).isComplete();
  }

  private EventTimeBound getEventTimeBound(int source) {
    return sources.get(source).getProducers().stream()
        .map(producer -> producer.eventTimes)
        .reduce(EventTimeBound.EMPTY, EventTimeBound::union);
  }

  public List<ClusterStatus.SourceStatus> getSourceStatuses() {
    return sources.stream().map(this::createStatus).toList();
  }

  public void handleReport(NodeReport report) {
    long nowNanos = context.getLoop().getMonotonicNanos();
    for (LogReport log : report.logs()) {
      ProducerEntry producer = findProducer(log.source(), log.producer());
      if (producer == null) {
        continue;
      }
      if (log.idleMillis() != LogReport.NO_CONTACT) {
        long contactNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(log.idleMillis());
        producer.lastContactNanos = Math.max(producer.lastContactNanos, contactNanos);
        if (!producer.record.isEstablished()) {
          producer.lease.recordContact(
              report.incarnation(), contactNanos, report.monotonicMillis() - log.idleMillis());
        }
      }
      producer.recordAppends(log, nowNanos);
      producer.addEventTimes(log.eventTimes(), log.eventTimesOffset());
      if (log.baseOffset() <= producer.marksOffset) {
        for (MarkPosition mark : log.newMarks()) {
          if (mark.offset() > producer.marksOffset) {
            producer.history.addMark(mark, nowNanos);
          }
        }
        addMarks(producer, log.marks(), log.marksOffset());
      } else if (nowNanos >= producer.nextResendNanos) {
        producer.nextResendNanos = nowNanos + RESEND_INTERVAL.toNanos();
        context
            .getNetwork()
            .getPeer(report.nodeId())
            .send(new ResendMarks(producer.record.getLog()));
      }
    }
  }

  private @Nullable ProducerEntry findProducer(int source, int index) {
    return source < sources.size() && index < sources.get(source).getProducers().size()
        ? sources.get(source).getProducers().get(index)
        : null;
  }

  private void addMarks(ProducerEntry producer, SealMap marks, long offset) {
    if (offset > producer.marksOffset) {
      mergeMarks(producer, marks, offset);
    }
  }

  private void addArchivedMarks(LogId log, SealMap marks) {
    ProducerEntry producer = findProducer(log.group().index(), log.index());
    if (producer != null && !marks.isEmpty()) {
      producer.archivedOffset =
          Math.max(producer.archivedOffset, metadata.getMarkArchive(log).getEndOffset());
      mergeMarks(producer, marks, producer.marksOffset);
    }
  }

  private void mergeMarks(ProducerEntry producer, SealMap marks, long offset) {
    long nowNanos = context.getLoop().getMonotonicNanos();
    int source = producer.record.source();
    sources
        .get(source)
        .addMarks(producer, marks, offset, metadata.getClosure(source).region(), nowNanos);
    changeListener.run();
  }

  private void loadSources() {
    Topology topology = metadata.getTopology();
    for (int index = 0; topology != null && index < topology.sources().size(); index++) {
      if (index < sources.size()) {
        sources.get(index).setSource(topology.sources().get(index));
        continue;
      }
      int source = index;
      sources.add(
          new SourceProgress(index, topology.sources().get(index), () -> getSelfSealTime(source)));
      archivers.add(new MarkArchiver(context, sources.getLast()));
      metadata
          .getRecords(RecordKey.Kind.RETIRED_PRODUCER, index, RetiredProducer.class)
          .forEach(sources.getLast().getRetiredNames()::putRecord);
      for (ProducerRecord record : metadata.getProducers(index)) {
        addRecord(record);
        addWrittenLog(metadata.getWrittenLog(record.getLog()));
        addArchivedMarks(record.getLog(), metadata.getMarkArchive(record.getLog()).getRegion());
      }
    }
  }

  private long getSelfSealTime(int source) {
    return metadata.isActiveSource(source) ? context.getClock().getClosableMillis() : SealMap.OPEN;
  }

  private void handleChange(MetadataChange change) {
    if (change.affects(RecordKey.Kind.DEPLOYMENT)) {
      loadSources();
      changeListener.run();
    }
    change.deleted().stream()
        .filter(key -> key.kind() == RecordKey.Kind.RETIRED_PRODUCER)
        .forEach(key -> sources.get(key.first()).getRetiredNames().removeRecord(key.name()));
    change
        .getUpdated(RetiredProducer.class)
        .forEach(record -> sources.get(record.source()).getRetiredNames().putRecord(record));
    change.getUpdated(ProducerRecord.class).forEach(this::addRecord);
    change.getUpdated(WrittenLogRecord.class).forEach(record -> addWrittenLog(record.log()));
    change
        .getUpdated(ArchivedMarkPage.class)
        .forEach(page -> addArchivedMarks(page.log(), page.region()));
  }

  private void addRecord(ProducerRecord record) {
    sources.get(record.source()).setRecord(record, context.getLoop().getMonotonicNanos());
    changeListener.run();
  }

  // A recovery can commit marks that no replica has reported.
  private void addWrittenLog(WrittenLog log) {
    LogGroup group = log.id().group();
    ProducerEntry producer =
        group.kind() == LogGroup.Kind.SOURCE ? findProducer(group.index(), log.id().index()) : null;
    if (producer != null) {
      producer.committedOffset = Math.max(producer.committedOffset, log.baseOffset());
      producer.addEventTimes(log.baseState().eventTimes(), log.baseOffset());
      addMarks(producer, log.baseState().marks(), log.baseOffset());
    }
  }

  private ClusterStatus.SourceStatus createStatus(SourceProgress source) {
    // A caller that waits for the pending step must not miss it while the cluster's time is
    // unknown.
    SealMap closable =
        source.getClosableRegion(
            context.getClock().findTimeMillis().orElse(context.getLoop().getWallClockMillis()));
    List<SourceLogStatus> logs =
        source.getProducers().stream()
            .map(
                entry ->
                    new SourceLogStatus(
                        entry.record.getLog(),
                        entry.committedOffset,
                        metadata.getWrittenLog(entry.record.getLog()).baseOffset(),
                        entry.marksOffset,
                        ProducerProgress.NO_SEGMENT))
            .toList();
    SourceClosure closure = metadata.getClosure(source.getIndex());
    Map<LogId, WrittenLog.Segment> openSegments = new TreeMap<>();
    for (SourceLogStatus log : logs) {
      WrittenLog.Segment segment = metadata.getWrittenLog(log.log()).getOpenSegment();
      if (segment != null) {
        openSegments.put(log.log(), segment);
      }
    }
    Map<LogId, Long> readLimits = new TreeMap<>();
    if (HeldSources.findHold(metadata, source.getIndex()) != null) {
      logs.forEach(log -> readLimits.put(log.log(), HeldSources.getReadLimit(metadata, log.log())));
    }
    return new ClusterStatus.SourceStatus(
        closure.lastStep(),
        closure.region().covers(closable) ? null : createPendingStep(closable, closure),
        openSegments,
        logs,
        readLimits);
  }

  /** Archived marks can exceed the size of a message. A superset only extends a caller's wait. */
  private static ClusterStatus.PendingStep createPendingStep(
      SealMap closable, SourceClosure closure) {
    SealMap unclosed = closable.omitKnown(closure.region());
    return new ClusterStatus.PendingStep(
        unclosed.getEncodedBytes() > SealLimits.MAX_STORED_BYTES
            ? SealMap.ofAllKeys(unclosed.getMaxTime())
            : unclosed,
        closure.getCopiedRegion());
  }

  private void collectMetrics(Metrics.Samples samples) {
    long wallClockMillis = context.getLoop().getWallClockMillis();
    long nowNanos = context.getLoop().getMonotonicNanos();
    for (SourceProgress source : sources) {
      String sourceName = source.getSource().name();
      SealSpec seal = source.getSource().seal();
      List<ProducerEntry> members = source.getMembers();
      samples.add("sealflow_source_producers", Map.of("source", sourceName), members.size());
      for (ProducerEntry producer : seal == null ? List.<ProducerEntry>of() : members) {
        Map<String, String> labels =
            new TreeMap<>(Map.of("source", sourceName, "producer", producer.record.name()));
        samples.add(
            "sealflow_producer_mark_age_seconds",
            labels,
            (nowNanos - producer.lastMarkNanos) / 1e9);
        long sealedTime =
            Math.max(
                producer.getSealedRegion().getMinTime(),
                metadata.getClosure(source.getIndex()).region().getMinTime());
        // A producer that has never sealed holds every window open.
        double lagSeconds =
            sealedTime == SealMap.OPEN
                ? Double.POSITIVE_INFINITY
                : Math.max(0, wallClockMillis - (double) sealedTime) / 1e3;
        samples.add("sealflow_producer_seal_lag_seconds", labels, lagSeconds);
      }
    }
  }
}
