package io.sealflow.testkit.plan;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.testkit.oracle.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Disordered events with many ties for a source of {@link RandomSources}, and their seals. */
final class RandomWorkload {
  static final int ROUND_COUNT = 14;

  private static final int ROUND_MILLIS = 25;
  private static final int KEY_COUNT = 5;

  /** Microseconds within a millisecond. */
  private static final int[] FRACTIONS = {0, 0, 1, 500, 999};

  private final Source source;
  private final Random random;
  private final int keyCount;
  private final int stringCount;
  private final double sealProbability;
  private final long lagMillis;
  private final List<Tuple> events = new ArrayList<>();
  private int createdCount;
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
    // A source may stall for several rounds, and stay behind the others.
    sealProbability = random.nextInt(4) == 0 ? 0.3 : 0.8;
    lagMillis = random.nextInt(3) == 0 ? random.nextInt(150) : 0;
  }

  SealMap getSealedRegion() {
    return sealed;
  }

  String getSourceName() {
    return source.name();
  }

  List<Tuple> getEvents() {
    return events;
  }

  /** Appends the events of one round to each of {@code pipelines}, and perhaps seals a region. */
  void runRound(int round, int eventsPerBatch, List<LocalPipeline> pipelines) {
    runRound(
        round,
        eventsPerBatch,
        batch -> pipelines.forEach(each -> each.append(source.name(), batch)),
        region -> pipelines.forEach(each -> each.seal(source.name(), region)));
  }

  /** Passes on the events of one round, and perhaps a region to seal. */
  void runRound(int round, int eventsPerBatch, Consumer<Batch> onEvents, Consumer<SealMap> onSeal) {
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
      onEvents.accept(Tuple.buildBatch(source.schema(), rows));
    }
    if (source.seal() != null && random.nextDouble() < sealProbability) {
      SealMap region =
          random.nextInt(60) == 0
              ? SealMap.FULL
              : createRegion(source.seal(), now - lagMillis + random.nextInt(10));
      sealed = sealed.union(region);
      onSeal.accept(region);
    }
  }

  private Tuple createEvent(long now) {
    return Tuple.copyOf(
        source.schema().fields().stream().map(field -> createValue(field, now)).toList());
  }

  private Object createValue(Field field, long now) {
    if (field.optional() && random.nextInt(field.name().equals("o") ? 3 : 8) == 0) {
      return null;
    }
    long time = now + random.nextInt(-20, 30) * 2L;
    return switch (field.name()) {
      case "id" -> (long) random.nextInt(200);
      case "ts" -> addMicros(field.type(), time);
      case "w10", "w70", "w100" ->
          time - Math.floorMod(time, Long.parseLong(field.name().substring(1)));
      case "u" -> (long) Integer.reverse(createdCount++);
      case "k" -> (long) random.nextInt(keyCount);
      case "j", "o" -> (long) random.nextInt(3);
      case "v" -> (long) random.nextInt(-5, 15);
      case "s" -> "s" + random.nextInt(stringCount);
      default -> (Object) (random.nextInt(100) * Math.pow(10, random.nextInt(-9, 9)));
    };
  }

  private Object addMicros(FieldType type, long millis) {
    return type == FieldType.TIMESTAMP
        ? millis
        : Timestamps.toObject(type, millis * 1000 + FRACTIONS[random.nextInt(FRACTIONS.length)]);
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
    SealKey first = getKey(createEvent(now));
    SealKey last = random.nextBoolean() ? first : getKey(createEvent(now));
    List<KeyRange> key =
        List.of(first.compareTo(last) <= 0 ? new KeyRange(first, last) : new KeyRange(last, first));
    if (!seal.isTimed()) {
      return random.nextInt(3) == 0 ? SealMap.ofRanges(key, SealMap.CLOSED) : SealMap.EMPTY;
    }
    return SealMap.ofRanges(key, now + random.nextInt(100)).roundDown(seal.granularityMillis());
  }

  private SealKey getKey(Tuple event) {
    return SealKey.ofValues(source.seal().keyFields().stream().map(event::get).toList());
  }
}
