package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.engine.partition.Sharding;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateCache;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.store.HashRange;
import io.sealflow.store.budget.NodeBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** State of many times the memory limit gives the output that it gives in memory. */
class StoredStateTest {
  private static final long LIMIT_BYTES = 16 << 10;
  private static final String NAMED_EVENTS =
      """
      components:
        named: {type: map, input: events, add: {name: "concat('card-é-', key)", level: "(key - 700) / 3.0", rest: "nullif(key % 3, 0)"}}
      """;

  private static PipelineFixture runPipeline(String definition, long limitBytes)
      throws IOException {
    String sink = definition.startsWith("custom") ? "results.counts" : "results";
    String text = NAMED_EVENTS + "  results: {type: %s}\nsinks: [%s]".formatted(definition, sink);
    PipelineFixture fixture = new PipelineFixture(text, Map.of("shards", "2"), limitBytes);
    Random random = new Random(1);
    int maxFileCount = 0;
    for (long second = 0; second < 12; second++) {
      for (int batch = 0; batch < 8; batch++) {
        long startMillis = 1000 * second;
        fixture.append(
            "events",
            LongStream.range(0, 100)
                .flatMap(
                    _ ->
                        LongStream.of(
                            startMillis + random.nextInt(1500),
                            random.nextInt(3000),
                            random.nextInt(50)))
                .toArray());
      }
      fixture.pipeline.seal("events", SealMap.ofAllKeys(1000 * second + 1000));
      fixture.pipeline.drain();
      maxFileCount = Math.max(maxFileCount, fixture.pipeline.getSpillFileCount());
      if (second % 3 == 2) {
        assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
        fixture.replace(text, List.of(5, 5, 1, 3).get((int) second / 3), "results");
      }
    }
    fixture.pipeline.finish();
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(maxFileCount > 0).isEqualTo(limitBytes == LIMIT_BYTES);
    return fixture;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "deduplicate, input: named, by: [name], order_by: [time, value], release: prefix",
        "aggregate, input: named, by: [level, rest, hour], compute: {total: sum(value), last: max(name)}",
        "aggregate, input: named, by: [rest, hour], compute: {cards: count(distinct name)}",
        "threshold, input: named, by: [key, hour], when: sum(value) > 60, order_by: [time], release: prefix, select: {at: time}",
        "aggregate, input: named, by: [name, level, rest], sliding: {time: time, size: 4s, every: 2s}, compute: {total: sum(value)}",
        "top, input: named, by: [name, hour], order_by: [value, time], limit: 2",
        "custom, class: io.sealflow.engine.SharedSlotsTest$Counter, parameters: {expiry: 4000, clears_at: 3}, inputs: {events: named}, outputs: {counts: {name: string, count: int64, previous: string}}, order_by: [time, value], release: prefix, paths: [{from: events, to: counts, label: OW, gate: [name], preserves: [name]}]"
      })
  void outputIsEqualAcrossRestartsAndShardCounts(String definition) throws IOException {
    PipelineFixture limited = runPipeline(definition, LIMIT_BYTES);
    PipelineFixture unlimited = runPipeline(definition, Long.MAX_VALUE);
    String sink =
        limited.topology.sinks().stream()
            .map(each -> each.name())
            .filter(name -> name.startsWith("results"))
            .findFirst()
            .orElseThrow();
    assertThat(formatRows(limited, sink)).isNotEmpty().isEqualTo(formatRows(unlimited, sink));
    assertThat(limited.pipeline.getPartitionCount())
        .isEqualTo(unlimited.pipeline.getPartitionCount());
  }

  private static List<String> formatRows(PipelineFixture fixture, String sink) {
    return fixture.drainAndRead(sink).stream().map(Object::toString).sorted().toList();
  }

  @Test
  void restoreOnAnotherThreadStaysWithinItsReservation() throws IOException {
    CompiledPipeline pipeline = compileDistinct();
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    try (StageEngine source = createEngine(pipeline, new NodeBudget(Long.MAX_VALUE))) {
      for (long from = 0; from < 1_000_000; from += 1000) {
        acceptKeys(source, from);
      }
      source.flush();
      source.writeSnapshot(new DataOutputStream(snapshot)).complete();
    }
    NodeBudget budget = new NodeBudget(32 << 20);
    StageEngine target = createEngine(pipeline, budget);
    SlicedIo restore =
        target.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
    int detachedCount = 0;
    for (boolean isComplete = false; !isComplete; ) {
      boolean isDetached = restore.isDetachable();
      isComplete = restore.proceed();
      if (isDetached) {
        detachedCount++;
        assertThat(getMemoryBytes(target))
            .isLessThanOrEqualTo(budget.getStatePool().getReservedBytes());
      }
    }
    assertThat(detachedCount).isPositive();
    target.close();
    assertThat(getMemoryBytes(target)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void splitCountsItsPartitionsExactlyAfterAHandoverHasWrittenThem(int shardCount)
      throws IOException {
    Disk directory = TestDisks.createDisk();
    NodeBudget budget = new NodeBudget(32 << 20);
    NamedTable parent = createTable();
    StateCache cache = TestTables.createCache(List.of(parent), directory, budget);
    Batch keys =
        Batch.of(100_000, Column.of(FieldType.INT64, LongStream.range(0, 100_000).toArray()));
    parent.table().findOrInsert(keys);
    assertThat(cache.estimateDirtyBytes()).isGreaterThan(parent.table().estimateBytes() / 2);
    cache.setHandoverPending(true);
    for (boolean hasWork = true; hasWork; ) {
      hasWork = cache.maintainState();
    }
    assertThat(cache.estimateDirtyBytes()).isLessThan(parent.table().estimateBytes() / 4);
    parent.table().find(keys.slice(0, 1)).removePartition(0);

    long[] hashes = Sharding.computeHashes(keys, ArrayArena.HEAP);
    for (int shard = 0; shard < shardCount; shard++) {
      ShardRange range = new ShardRange(shard, shardCount);
      NamedTable child = createTable();
      TestTables.createCache(List.of(child), TestDisks.createDisk(), budget, HashRange.of(range));
      try (TableSnapshot snapshot = TestTables.startCopy(parent, directory, child)) {
        ((SlicedIo) snapshot::writeNextBlock).complete();
      }
      Slots slots = child.table().find(keys);
      assertThat(IntStream.range(0, keys.rowCount()))
          .allMatch(row -> slots.isPresent(row) == (row > 0 && range.contains(hashes[row])));
      assertThat(child.table().getPartitionCount())
          .isEqualTo(IntStream.range(0, keys.rowCount()).filter(slots::isPresent).count());
    }
  }

  /** A lane is rebuilt while the others have free slots in the pages that all lanes share. */
  @ParameterizedTest
  @ValueSource(ints = {6000, 8000, 10_000, 12_000, 14_000, 16_000})
  void cacheThatShrinksAfterEvictionsInPlaceKeepsEveryPartition(int reusedSlotCount) {
    MemoryPool pool = new MemoryPool(4 << 20);
    NamedTable named = createTable();
    NodeBudget budget = new NodeBudget(pool, 4 << 20, () -> Long.MAX_VALUE);
    StateCache cache = TestTables.createCache(List.of(named), TestDisks.createDisk(), budget);
    Random random = new Random(1);
    long keyCount = 0;
    do {
      keyCount += insertKeys(named, random, 1000);
    } while (!cache.evictExcess());
    keyCount += insertKeys(named, random, reusedSlotCount);
    try (MemoryReservation otherUse = pool.openReservation()) {
      otherUse.setBytes(1 << 20);
      cache.evictExcess();
    }
    keyCount += insertKeys(named, random, 100_000);

    long[] visitedCount = {0};
    named.table().visitPartitions((slots, _) -> visitedCount[0] += slots.getCount());
    assertThat(visitedCount[0]).isEqualTo(keyCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {16 << 20, 400 << 20})
  void reservationCoversTheHeapOfATableThatGrowsAndShrinks(int poolBytes) {
    MemoryPool pool = new MemoryPool(poolBytes);
    NamedTable named = createTable();
    NodeBudget budget = new NodeBudget(pool, poolBytes, () -> Long.MAX_VALUE);
    Random random = new Random(1);
    try (StateCache cache = TestTables.createCache(List.of(named), TestDisks.createDisk(), budget);
        MemoryReservation otherUse = pool.openReservation()) {
      for (int round = 0; round < 120; round++) {
        otherUse.setBytes(poolBytes - (round < 80 ? 16 << 20 : 8 << 20));
        for (int chunk = 0; chunk < 8; chunk++) {
          insertKeys(named, random, Slots.CHUNK_ROW_COUNT);
        }
        cache.evictExcess();

        assertThat(ReachableArrays.measureBytes(named.table()))
            .isLessThan(budget.getStatePool().getReservedBytes() + (256 << 10));
      }
    }
  }

  private static int insertKeys(NamedTable named, Random random, int count) {
    named
        .table()
        .findOrInsert(Batch.of(count, Column.of(FieldType.INT64, random.longs(count).toArray())));
    return count;
  }

  private static NamedTable createTable() {
    StateLayout layout = new StateLayout();
    List<Field> fields = List.of(Field.of("key", FieldType.INT64));
    return new NamedTable("state", new PartitionTable(fields, new int[0], layout), layout);
  }

  @Test
  void rowsWaitWhileAnotherThreadReadsTheirColdState() {
    List<Runnable> reads = new ArrayList<>();
    long[] outputCount = {0};
    StageEngine engine =
        compileDistinct()
            .createEngine(
                0,
                0,
                new StageEngine.Context(
                    (_, rows) -> outputCount[0] += rows.rowCount(),
                    TestDisks.createDisk(),
                    new NodeBudget(LIMIT_BYTES),
                    CallbackPolicy.UNLIMITED,
                    new StateExecutors(
                        Runnable::run, Runnable::run, reads::add, new MemoryPool(0))));
    for (long from = 50_000; from > 0; from -= 1000) {
      acceptKeys(engine, from);
      engine.flush();
    }
    reads.forEach(Runnable::run);
    reads.clear();

    acceptKeys(engine, 500);
    assertThat(engine.continueFlush()).isFalse();
    assertThat(engine.awaitsDisk()).isTrue();
    assertThat(outputCount[0]).isEqualTo(50_000);
    reads.forEach(Runnable::run);
    assertThat(engine.awaitsDisk()).isFalse();
    assertThat(engine.continueFlush()).isTrue();
    assertThat(outputCount[0]).isEqualTo(50_500);
  }

  @Test
  void shortSlicesOfSpilledRowsShareTheReadsOfTheirColdState() {
    int rowCount = 6000;
    List<Runnable> reads = new ArrayList<>();
    long[] outputCount = {0};
    StageEngine engine =
        PipelineFixture.compilePipeline(
                """
                components:
                  results: {type: aggregate, input: events, by: [key], emit: running, order_by: [time, value], release: prefix, compute: {total: sum(value)}}
                sinks: [results]
                """,
                RuleVersion.CURRENT,
                1)
            .createEngine(
                0,
                0,
                new StageEngine.Context(
                    (_, rows) -> outputCount[0] += rows.rowCount(),
                    TestDisks.createDisk(),
                    new NodeBudget(4 << 10),
                    CallbackPolicy.UNLIMITED,
                    new StateExecutors(
                        Runnable::run, Runnable::run, reads::add, new MemoryPool(0))));
    Random random = new Random(1);
    int waitCount = 0;
    for (int second = 0; second < 10; second++) {
      for (int count = 0; count < rowCount / 10; count += 20) {
        long startMicros = 1_000_000L * second;
        engine.acceptRows(
            0,
            Batch.of(
                20,
                Column.of(
                    FieldType.TIMESTAMP_MICROS,
                    random.longs(20, startMicros, startMicros + 1_000_000).toArray()),
                Column.of(FieldType.INT64, random.longs(20, 0, 300).toArray()),
                Column.of(FieldType.INT64, random.longs(20, 0, 50).toArray())));
      }
      SealMap region = SealMap.ofAllKeys(1000L * second + 1000);
      engine.beginStep(
          new SealStep(second + 1, List.of(new SealStep.SourceAdvance(0, region, 0, List.of()))));
      while (!engine.continueStep()) {
        waitCount += engine.awaitsDisk() ? 1 : 0;
        reads.forEach(Runnable::run);
        reads.clear();
      }
    }

    assertThat(outputCount[0]).isEqualTo(rowCount);
    assertThat(waitCount).isBetween(1, rowCount / 100);
  }

  private static void acceptKeys(StageEngine engine, long firstKey) {
    Column keys = Column.of(FieldType.INT64, LongStream.range(firstKey, firstKey + 1000).toArray());
    engine.acceptRows(0, Batch.of(1000, keys, keys));
  }

  private static CompiledPipeline compileDistinct() {
    return PipelineFixture.compilePipeline(
        "components: {results: {type: distinct, input: events, by: [key, value]}}\nsinks: [results]",
        RuleVersion.CURRENT,
        1);
  }

  private static StageEngine createEngine(CompiledPipeline pipeline, NodeBudget budget) {
    return pipeline.createEngine(
        0, 0, new StageEngine.Context((_, _) -> {}, TestDisks.createDisk(), budget));
  }

  private static long getMemoryBytes(StageEngine engine) {
    return engine.getStateStatistics().get("results").memoryBytes();
  }

  @Test
  void snapshotOmitsColdPartitionsAndRestoreDoesNotLoadThem() throws IOException {
    StateLayout layout = new StateLayout();
    int word = layout.addWord("value");
    List<Field> fields = List.of(Field.of("key", FieldType.INT64));
    NamedTable source =
        new NamedTable("state", new PartitionTable(fields, new int[0], layout), layout);
    NamedTable target =
        new NamedTable("state", new PartitionTable(fields, new int[0], layout), layout);
    Disk directory = TestDisks.createDisk();
    NodeBudget budget = new NodeBudget(32 << 20);
    StateCache cache = TestTables.createCache(List.of(source), directory, budget);
    TestTables.createCache(List.of(target), TestDisks.createDisk(), budget);
    Batch keys =
        Batch.of(100_000, Column.of(FieldType.INT64, LongStream.range(0, 100_000).toArray()));
    source.table().findOrInsert(keys);
    for (int checkpoint = 0; checkpoint < 5; checkpoint++) {
      Slots active = source.table().find(keys.slice(0, 100));
      IntStream.range(0, 100).forEach(row -> active.getWords(row)[active.getOffset(row) + word]++);
      cache.writeColdPartitions().complete();
    }
    source.table().find(keys.slice(100, 101)).removePartition(0);
    try (TableSnapshot snapshot = TestTables.startCopy(source, directory, target)) {
      ((SlicedIo) snapshot::writeNextBlock).complete();
    }
    assertThat(source.table().getSpilledBytes()).isZero();
    assertThat(target.table().estimateBytes()).isLessThan(source.table().estimateBytes() / 4);
    assertThat(target.table().getPartitionCount()).isEqualTo(99_999);
    Slots restored = target.table().find(keys);
    for (int row = 0; row < keys.rowCount(); row++) {
      assertThat(restored.isPresent(row)).isEqualTo(row != 100);
      assertThat(restored.getWords(row)[restored.getOffset(row) + word])
          .isEqualTo(row < 100 ? 5 : 0);
    }
  }
}
