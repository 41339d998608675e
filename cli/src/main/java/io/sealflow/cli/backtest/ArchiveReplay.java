package io.sealflow.cli.backtest;

import io.sealflow.engine.parallel.ParallelPipeline;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes archived events and seals to a pipeline, in the order in which the cluster archived them.
 * Later objects are meanwhile read and evaluated in parallel.
 */
final class ArchiveReplay {
  /** Hides the latency of S3 when objects are small. */
  private static final int MAX_PENDING_READ_COUNT = 256;

  /**
   * A step passes through all stages in turn, and sealed output does not depend on when steps come.
   * So the seals of a quiet source are merged until this many events have been added.
   */
  private static final int MIN_EVENTS_PER_STEP = 1 << 16;

  /** An object, or none, and a region that no later event is in. */
  private record Read(int source, @Nullable EntryObject object, @Nullable SealMap closed) {
    int getSizeBytes() {
      return object == null ? 0 : object.sizeBytes();
    }
  }

  private final Archive archive;
  private final List<ArchivedSource> sources;
  private final ParallelPipeline pipeline;
  private final EvaluationQueue evaluations;
  private final long maxPendingBytes;
  private final Queue<Read> pendingReads = new ArrayDeque<>();
  private final SortedMap<Integer, SealMap> closedRegions = new TreeMap<>();
  private final SortedMap<Integer, SealMap> pendingRegions = new TreeMap<>();
  private long pendingBytes;
  private long eventCount;
  private long eventCountAtStep;

  /** {@code sources} are in the order of the pipeline's topology. */
  ArchiveReplay(
      Archive archive,
      List<ArchivedSource> sources,
      ParallelPipeline pipeline,
      EvaluationQueue evaluations,
      long maxPendingBytes) {
    this.archive = archive;
    this.sources = sources;
    this.pipeline = pipeline;
    this.evaluations = evaluations;
    this.maxPendingBytes = maxPendingBytes;
  }

  /** Returns the event count, once the pipeline has emitted all output. */
  long replaySources() {
    for (int source = findEarliestSource(); source >= 0; source = findEarliestSource()) {
      ArchivedSource archived = sources.get(source);
      SourceHistory.Increment increment = archived.removeIncrement();
      for (EntryObject object : increment.objects()) {
        if (archived.needsObject(object)) {
          startRead(source, object);
          addRead(new Read(source, object, null));
        }
      }
      addRead(new Read(source, null, archived.convertRegion(increment.closed())));
    }
    while (!pendingReads.isEmpty()) {
      applyRead(pendingReads.remove());
    }
    for (int source = 0; source < sources.size(); source++) {
      addRegion(source, sources.get(source).getFinalRegion());
    }
    closePendingRegions();
    pipeline.drain();
    return eventCount;
  }

  /** Returns the source whose next increment was archived first, or -1 if all have been read. */
  private int findEarliestSource() {
    int earliestSource = -1;
    long earliestMillis = Long.MAX_VALUE;
    for (int source = 0; source < sources.size(); source++) {
      SourceHistory.Increment increment = sources.get(source).peekIncrement(archive);
      if (increment != null && increment.clockMillis() < earliestMillis) {
        earliestSource = source;
        earliestMillis = increment.clockMillis();
      }
    }
    return earliestSource;
  }

  private void startRead(int source, EntryObject object) {
    var entries = archive.readEntries(object);
    evaluations.addObject(
        () -> sources.get(source).selectEvents(object, entries.join()),
        batches -> pipeline.evaluateEvents(source, batches));
  }

  private void addRead(Read read) {
    pendingReads.add(read);
    pendingBytes += read.getSizeBytes();
    while (pendingBytes > maxPendingBytes || pendingReads.size() > MAX_PENDING_READ_COUNT) {
      applyRead(pendingReads.remove());
    }
  }

  private void applyRead(Read read) {
    pendingBytes -= read.getSizeBytes();
    if (read.object != null) {
      eventCount += evaluations.removeObject(pipeline::addRows);
    }
    addRegion(read.source, read.closed);
    if (eventCount - eventCountAtStep >= MIN_EVENTS_PER_STEP) {
      closePendingRegions();
    }
  }

  private void addRegion(int source, @Nullable SealMap region) {
    if (region != null && !closedRegions.getOrDefault(source, SealMap.EMPTY).covers(region)) {
      pendingRegions.put(source, closedRegions.merge(source, region, SealMap::union));
    }
  }

  private void closePendingRegions() {
    if (!pendingRegions.isEmpty()) {
      pipeline.closeRegions(pendingRegions);
      pendingRegions.clear();
      eventCountAtStep = eventCount;
    }
  }
}
