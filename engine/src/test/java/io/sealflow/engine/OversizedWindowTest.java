package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateCache;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.store.budget.NodeBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows of which each is several times as large as the memory limit. */
class OversizedWindowTest {
  private static final int LIMIT_BYTES = 1 << 19;
  private static final int WINDOW_COUNT = 2;
  private static final int MERCHANT_COUNT = 40;
  private static final int CARD_COUNT = 1000;
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              Field.of("card", FieldType.STRING),
              Field.of("merchant", FieldType.INT64),
              Field.of("day", FieldType.INT64)));

  /** A table whose resident bytes are reported and spilled as by an engine. */
  private static final class TableFixture {
    final Disk directory = TestDisks.createDisk();
    final PartitionTable table;
    final NamedTable named;
    final NodeBudget budget;
    final StateCache cache;
    long reportedBytes;
    long maxBytes;

    TableFixture(long limitBytes) {
      this(new NodeBudget(limitBytes), new StateLayout());
    }

    TableFixture(NodeBudget budget, StateLayout layout) {
      table = new PartitionTable(SCHEMA.fields(), new int[] {2}, layout);
      named = new NamedTable("state", table, layout);
      this.budget = budget;
      cache = TestTables.createCache(List.of(named), directory, budget);
    }

    TableFixture insertKeys() {
      for (long merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
        for (long day = 0; day < WINDOW_COUNT; day++) {
          BatchBuilder keys = new BatchBuilder(SCHEMA);
          for (int card = 0; card < CARD_COUNT; card++) {
            String name = card + "\uff5e\ud83d\ude00".repeat(card % 9);
            keys.addRow(Arrays.asList(name, merchant, day));
          }
          table.findOrInsert(keys.build());
          evictExcess();
        }
      }
      return this;
    }

    void measureBytes() {
      cache.updateReservation();
      reportedBytes = table.estimateBytes();
      maxBytes = Math.max(maxBytes, reportedBytes);
    }

    void evictExcess() {
      measureBytes();
      cache.evictExcess();
      measureBytes();
    }

    /** Returns the finished keys in order. */
    List<List<?>> closeMerchants(long endMerchant, boolean hasFinisher, boolean isStateRetained) {
      List<List<?>> finishedKeys = new ArrayList<>();
      PartitionCloser.Finisher finisher =
          (_, keys) ->
              IntStream.range(0, keys.rowCount()).mapToObj(keys::getRow).forEach(finishedKeys::add);
      PartitionCloser closer =
          new PartitionCloser(
              table,
              SCHEMA.size(),
              hasFinisher ? finisher : null,
              selectMerchants(endMerchant),
              isStateRetained);
      while (!closer.continueClose()) {
        evictExcess();
      }
      return finishedKeys;
    }

    long getDiskBytes() {
      long byteCount = 0;
      for (String name : directory.listNames()) {
        try (DiskFile file = directory.openFile(name)) {
          byteCount += file.getSize();
        }
      }
      return byteCount;
    }
  }

  private static PartitionSelector selectMerchants(long endMerchant) {
    return new PartitionSelector() {
      @Override
      public Match matchWindow(Batch window) {
        return endMerchant == MERCHANT_COUNT ? Match.ALL : Match.SOME;
      }

      @Override
      public void matchPartitions(Batch gateValues, boolean[] isMatch) {
        for (int row = 0; row < gateValues.rowCount(); row++) {
          isMatch[row] = gateValues.getColumn(1).values()[row] < endMerchant;
        }
      }
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "finished", "retained"})
  void closeNeedsBoundedMemoryAndFinishesTheSameKeys(String mode) {
    TableFixture limited = new TableFixture(LIMIT_BYTES).insertKeys();
    TableFixture unlimited = new TableFixture(Long.MAX_VALUE).insertKeys();
    assertThat(unlimited.maxBytes).isGreaterThan(5L * LIMIT_BYTES * WINDOW_COUNT);
    boolean hasFinisher = !mode.equals("removed");
    boolean isStateRetained = mode.equals("retained");

    for (long endMerchant : new long[] {1, 2, 17, 18, MERCHANT_COUNT}) {
      assertThat(limited.closeMerchants(endMerchant, hasFinisher, isStateRetained))
          .isEqualTo(unlimited.closeMerchants(endMerchant, hasFinisher, isStateRetained));
      if (endMerchant == 17) {
        assertThat(limited.closeMerchants(10, hasFinisher, false)).isEmpty();
        assertThat(unlimited.closeMerchants(10, hasFinisher, false)).isEmpty();
      }
      assertThat(limited.table.getPartitionCount()).isEqualTo(unlimited.table.getPartitionCount());
    }

    assertThat(limited.maxBytes).isLessThan(3L * LIMIT_BYTES);
  }

  /** The 300 adjacent large partitions cross the end of a chunk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeOfLargePartitionsNeedsBoundedMemory(boolean isStateRetained) {
    StateLayout layout = new StateLayout();
    int object = layout.addObject("text", Codec.STRING);
    TableFixture fixture = new TableFixture(new NodeBudget(LIMIT_BYTES), layout);
    for (long merchant = 0; merchant < 2500; merchant++) {
      BatchBuilder key = new BatchBuilder(SCHEMA);
      key.addRow(List.of("card", merchant, 0L));
      String text = merchant + " ".repeat(merchant >= 900 && merchant < 1200 ? 20_000 : 0);
      fixture.table.findOrInsert(key.build()).setObject(0, object, text);
      fixture.evictExcess();
    }
    List<Long> merchants = new ArrayList<>();
    PartitionCloser.Finisher finisher =
        (slots, _) -> {
          for (int row = 0; row < slots.getCount(); row++) {
            merchants.add(Long.valueOf(String.valueOf(slots.getObject(row, object)).strip()));
          }
        };

    PartitionCloser closer =
        new PartitionCloser(
            fixture.table, SCHEMA.size(), finisher, PartitionSelector.ALL, isStateRetained);
    while (!closer.continueClose()) {
      fixture.evictExcess();
    }

    assertThat(merchants).isEqualTo(LongStream.range(0, 2500).boxed().toList());
    assertThat(fixture.maxBytes).isLessThan(3L * LIMIT_BYTES);
  }

  @Test
  void concurrentClosesShareTheMemoryLimit() {
    NodeBudget budget = new NodeBudget(LIMIT_BYTES);
    List<TableFixture> fixtures =
        LongStream.range(0, 20).mapToObj(_ -> new TableFixture(budget, new StateLayout())).toList();
    for (long merchant = 0; merchant < 100; merchant++) {
      BatchBuilder builder = new BatchBuilder(SCHEMA);
      for (int card = 0; card < 50; card++) {
        builder.addRow(List.of("card with a long name " + card, merchant, 0L));
      }
      Batch keys = builder.build();
      for (TableFixture fixture : fixtures) {
        fixture.table.findOrInsert(keys);
        fixture.evictExcess();
      }
    }
    long[] finishedCount = {0};
    PartitionCloser.Finisher finisher = (slots, _) -> finishedCount[0] += slots.getCount();
    List<PartitionCloser> closers = new ArrayList<>();
    for (TableFixture each : fixtures) {
      closers.add(new PartitionCloser(each.table, 3, finisher, PartitionSelector.ALL, false));
    }

    while (!closers.isEmpty()) {
      closers.removeIf(PartitionCloser::continueClose);
      fixtures.forEach(fixture -> fixture.evictExcess());
      assertThat(fixtures.stream().mapToLong(fixture -> fixture.reportedBytes).sum())
          .isLessThan(3L * LIMIT_BYTES);
    }

    assertThat(finishedCount[0]).isEqualTo(20 * 100 * 50);
  }

  /** A window triples at 16,384 partitions. Each of 100 windows is small beside the limit. */
  @ParameterizedTest
  @CsvSource({"12, 18000, 16777216", "100, 1000, 4194304"})
  void windowsOfManyShardsShareTheMemoryLimit(int shardCount, int keyCount, long limitBytes) {
    NodeBudget budget = new NodeBudget(limitBytes);
    budget.openAccount().addUsage(limitBytes / 2);
    List<TableFixture> fixtures =
        Stream.generate(() -> new TableFixture(budget, new StateLayout()))
            .limit(shardCount)
            .toList();
    for (long merchant = 0; merchant < keyCount / 500; merchant++) {
      BatchBuilder builder = new BatchBuilder(SCHEMA);
      for (int card = 0; card < 500; card++) {
        builder.addRow(List.of("%050d".formatted(card), merchant, 0L));
      }
      Batch keys = builder.build();
      for (TableFixture fixture : fixtures) {
        fixture.evictExcess();
        fixture.table.findOrInsert(keys);
        fixture.measureBytes();
        assertThat(fixtures.stream().mapToLong(each -> each.reportedBytes).sum())
            .isLessThan(limitBytes * 9 / 4);
      }
    }

    for (TableFixture fixture : fixtures) {
      assertThat(fixture.closeMerchants(MERCHANT_COUNT, true, false).stream().distinct().count())
          .isEqualTo(keyCount);
    }
  }

  @Test
  void restoreNeedsBoundedMemory() throws IOException {
    TableFixture stored = new TableFixture(LIMIT_BYTES).insertKeys();
    TableFixture restored = new TableFixture(LIMIT_BYTES);

    try (TableSnapshot snapshot =
        TestTables.startCopy(stored.named, stored.directory, restored.named)) {
      while (!snapshot.writeNextBlock()) {
        restored.evictExcess();
      }
    }

    assertThat(restored.closeMerchants(MERCHANT_COUNT, true, false))
        .isEqualTo(stored.closeMerchants(MERCHANT_COUNT, true, false));
    assertThat(restored.maxBytes).isLessThan(3L * LIMIT_BYTES);
  }

  /** After a replacement, components that had a table each may share one. */
  @Test
  void partitionThatSpillsBetweenTheRestoresOfTwoSharersHasBothStates() throws IOException {
    StateLayout firstLayout = new StateLayout();
    List<StateLayout> layouts = List.of(firstLayout, firstLayout.createSharingLayout());
    List<Integer> words = layouts.stream().map(layout -> layout.addWord("value")).toList();
    PartitionTable table = new PartitionTable(SCHEMA.fields(), new int[] {2}, firstLayout);
    List<NamedTable> sharers =
        layouts.stream().map(layout -> new NamedTable("state", table, layout)).toList();
    BatchBuilder builder = new BatchBuilder(SCHEMA);
    builder.addRow(List.of("card", 0L, 0L));
    Batch key = builder.build();
    StateLayout storedLayout = new StateLayout();
    int storedWord = storedLayout.addWord("value");
    NamedTable stored =
        new NamedTable(
            "state",
            new PartitionTable(SCHEMA.fields(), new int[] {2}, storedLayout),
            storedLayout);
    Slots storedSlots = stored.table().findOrInsert(key);
    storedSlots.getWords(0)[storedSlots.getOffset(0) + storedWord] = 7;
    NodeBudget budget = new NodeBudget(1);

    try (StateCache cache = TestTables.createCache(sharers, TestDisks.createDisk(), budget)) {
      cache.evictExcess();
      stored.copyTo(sharers.getFirst());
      cache.evictExcess();
      assertThat(table.getSpilledBytes()).isPositive();
      stored.copyTo(sharers.getLast());

      assertThat(table.getPartitionCount()).isOne();
      Slots slots = table.find(key);
      assertThat(words).allMatch(word -> slots.getWords(0)[slots.getOffset(0) + word] == 7);
    }
  }

  @Test
  void repeatedVisitsNeedBoundedMemoryAndDiskSpace() {
    TableFixture fixture = new TableFixture(LIMIT_BYTES).insertKeys();
    long startBytes = fixture.getDiskBytes();

    for (int round = 0; round < 6; round++) {
      List<List<?>> visitedKeys = new ArrayList<>();
      fixture.table.visitPartitions(
          (slots, keySupplier) -> {
            fixture.measureBytes();
            Batch keys = keySupplier.get();
            for (int row = 0; row < slots.getCount(); row++) {
              visitedKeys.add(keys.getRow(row));
            }
          });
      fixture.evictExcess();
      assertThat(visitedKeys.size())
          .isEqualTo(WINDOW_COUNT * MERCHANT_COUNT * CARD_COUNT)
          .isEqualTo(visitedKeys.stream().distinct().count());
    }

    assertThat(fixture.getDiskBytes()).isLessThan(2 * startBytes + (8 << 20));
    assertThat(fixture.maxBytes).isLessThan(3L * LIMIT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "threshold, input: events, by: [key, value, second], when: count(*) >= 2",
        "aggregate, input: events, by: [key, value, second], compute: {total: count(*)}",
        "aggregate, input: events, by: [key, value, second], compute: {total: count(DISTINCT time)}",
        "aggregate, input: events, by: [key, value], compute: {total: count(*)}, sliding: {time: time, size: 2s, every: 1s}",
        "top, input: events, by: [key, value, second], order_by: [time], limit: 1"
      })
  void keySealsOfSpilledWindowsDoNotChangeTheOutput(String definition) {
    String text = "components: {results: {type: %s}}\nsinks: [results]".formatted(definition);
    Map<String, String> options = Map.of("combine", "false");
    PipelineFixture limited = new PipelineFixture(text, options, LIMIT_BYTES);
    PipelineFixture unlimited = new PipelineFixture(text, options, Long.MAX_VALUE);
    for (PipelineFixture fixture : List.of(limited, unlimited)) {
      for (long key = 0; key < MERCHANT_COUNT / 2; key++) {
        for (long time = 0; time < 1000 * WINDOW_COUNT; time += 1000) {
          appendValues(fixture, time, key);
        }
      }
    }

    for (long lastKey : new long[] {0, 1, 12, 13, MERCHANT_COUNT}) {
      KeyRange range =
          new KeyRange(SealKey.ofValues(List.of(0L)), SealKey.ofValues(List.of(lastKey)));
      for (PipelineFixture fixture : List.of(limited, unlimited)) {
        fixture.pipeline.seal("events", SealMap.ofRanges(List.of(range), 10_000));
      }
      assertThat(formatRows(limited)).isNotEmpty().isEqualTo(formatRows(unlimited));
      assertThat(limited.pipeline.getPartitionCount())
          .isEqualTo(unlimited.pipeline.getPartitionCount());
    }
    assertThat(limited.pipeline.findDivergentOutputs()).isEmpty();
  }

  /** The value 0 occurs twice. */
  private static void appendValues(PipelineFixture fixture, long time, long key) {
    fixture.append(
        "events",
        LongStream.rangeClosed(0, CARD_COUNT)
            .flatMap(value -> LongStream.of(time, key, value % CARD_COUNT))
            .toArray());
    fixture.pipeline.drain();
  }

  private static List<String> formatRows(PipelineFixture fixture) {
    return fixture.drainAndRead("results").stream().map(Object::toString).sorted().toList();
  }
}
