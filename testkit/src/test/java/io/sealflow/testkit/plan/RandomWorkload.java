package io.sealflow.testkit.plan;

import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.testkit.oracle.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Disordered events with many ties for a source of {@link RandomPipelines}, and their seals. */
final class RandomWorkload {
  static final int ROUND_COUNT = 14;

  private static final int ROUND_MILLIS = 25;
  private static final int KEY_COUNT = 5;

  private final Source source;
  private final Random random;
  private final int keyCount;
  private final int stringCount;
  private final List<Tuple> events = new ArrayList<>();
  private SealMap sealed = SealMap.EMPTY;

  RandomWorkload(Source source, Random random) {
    this(source, random, KEY_COUNT, KEY_COUNT);
  }

  /** Creates a workload with {@code keyCount} values of k, and {@code stringCount} of s. */
  RandomWorkload(Source source, Random random, int keyCount, int stringCount) {
    this.keyCount = keyCount;
    this.stringCount = stringCount;
    this.source = source;
    this.random = random;
  }

  String getSourceName() {
    return source.name();
  }

  List<Tuple> getEvents() {
    return events;
  }

  /** Appends the events of one round to each of {@code pipelines}, and perhaps seals a region. */
  void runRound(int round, int eventsPerBatch, List<LocalPipeline> pipelines) {
    // The first events are before the epoch.
    long now = (round - 3L) * ROUND_MILLIS;
    for (int batch = 0; batch < 3; batch++) {
      List<Tuple> rows = new ArrayList<>();
      for (int count = random.nextInt(eventsPerBatch); count > 0; count--) {
        Tuple event = createEvent(now);
        if (!isSealed(event)) {
          rows.add(event);
        }
      }
      events.addAll(rows);
      pipelines.forEach(
          each -> each.append(source.name(), Tuple.buildBatch(source.schema(), rows)));
    }
    if (source.seal() != null && random.nextInt(5) > 0) {
      SealMap region = createRegion(source.seal(), now);
      sealed = sealed.union(region);
      pipelines.forEach(pipeline -> pipeline.seal(source.name(), region));
    }
  }

  private Tuple createEvent(long now) {
    long time = now + random.nextInt(-20, 30) * 2L;
    return Tuple.of(
        (long) random.nextInt(200),
        time,
        (long) random.nextInt(keyCount),
        (long) random.nextInt(3),
        (long) random.nextInt(-5, 15),
        "s" + random.nextInt(stringCount),
        random.nextInt(100) * Math.pow(10, random.nextInt(-9, 9)),
        random.nextInt(3) == 0 ? null : Long.valueOf(random.nextInt(3)));
  }

  private boolean isSealed(Tuple event) {
    SealSpec seal = source.seal();
    if (seal == null) {
      return false;
    }
    long sealedTime =
        seal.keyFields().isEmpty() ? sealed.getMinTime() : sealed.getTime(getKey(event));
    return seal.isTimed()
        ? SealMap.isSealed(event.getLong(seal.timeField()), sealedTime)
        : sealedTime == SealMap.CLOSED;
  }

  private SealMap createRegion(SealSpec seal, long now) {
    if (seal.keyFields().isEmpty() || (seal.isTimed() && random.nextInt(3) > 0)) {
      return seal.isTimed()
          ? SealMap.ofAllKeys(now).roundDown(seal.granularityMillis())
          : SealMap.EMPTY;
    }
    List<KeyRange> key = List.of(KeyRange.of(getKey(createEvent(now))));
    if (!seal.isTimed()) {
      return random.nextInt(3) == 0 ? SealMap.ofRanges(key, SealMap.CLOSED) : SealMap.EMPTY;
    }
    return SealMap.ofRanges(key, now + random.nextInt(100)).roundDown(seal.granularityMillis());
  }

  private SealKey getKey(Tuple event) {
    return SealKey.ofValues(source.seal().keyFields().stream().map(event::get).toList());
  }
}
