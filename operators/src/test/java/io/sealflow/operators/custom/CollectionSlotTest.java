package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.ListSlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.Component.Custom;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class CollectionSlotTest {
  private static Consumer<State> callback;
  private static MapSlot<Long, String> map;
  private static MapSlot<String, Long> mapByText;
  private static ListSlot<Long> list;
  private static ObjectSlot<StringBuilder> text;
  private static int decodeCount;

  /** Runs {@link #callback} for each record. */
  public static class Scripted implements Component, Codec<String> {
    @Override
    public void configure(Configuration configuration) {
      map = configuration.declareMap("map", Codec.LONG, this);
      mapByText = configuration.declareMap("map by text", Codec.STRING, Codec.LONG);
      list = configuration.declareList("list", Codec.LONG);
      text = configuration.declareObject(new ObjectRollbackTest.Appender());
      configuration.setStateExpiry(Duration.ofHours(1));
    }

    @Override
    public void onRecord(Row row, State state) {
      callback.accept(state);
    }

    @Override
    public void write(String value, DataOutput output) throws IOException {
      output.writeUTF(value);
    }

    @Override
    public String read(DataInput input) throws IOException {
      decodeCount++;
      return input.readUTF();
    }
  }

  private static final String DEFINITION =
      """
          {type: custom, class: %s, inputs: {events: events}, outputs: {out: {value: int64}},
          order_by: [time], release: prefix, paths: [{from: events, to: out, label: OW, gate: [key]}]}"""
          .formatted(Scripted.class.getName());

  private ComponentHarness harness = Fixtures.createHarness(DEFINITION);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void behavesLikeJavaCollectionsAcrossFailuresAndRestarts(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Map<Long, String>> expectedMaps = List.of(new TreeMap<>(), new TreeMap<>());
    List<List<Long>> expectedLists = List.of(new ArrayList<>(), new ArrayList<>());
    int failureCount = 0;
    for (int round = 0; round < 300; round++) {
      int key = random.nextInt(2);
      long changeSeed = random.nextLong();
      boolean isFailing = random.nextInt(4) == 0;
      runCallback(
          key,
          state -> {
            applyRandomChanges(changeSeed, state.getMap(map), state.getList(list));
            if (isFailing) {
              throw new IllegalStateException("planted");
            }
          });
      if (isFailing) {
        failureCount++;
      } else {
        applyRandomChanges(changeSeed, expectedMaps.get(key), expectedLists.get(key));
      }
      if (random.nextInt(20) == 0) {
        harness.restartComponent();
      }
      assertThat(readState(key, state -> List.copyOf(state.getMap(map).entrySet())))
          .isEqualTo(List.copyOf(expectedMaps.get(key).entrySet()));
      assertThat(readState(key, state -> state.getMap(map).size()))
          .isEqualTo(expectedMaps.get(key).size());
      assertThat(readState(key, state -> List.copyOf(state.getList(list))))
          .isEqualTo(expectedLists.get(key));
    }
    assertThat(harness.getErrors()).hasSize(failureCount);
  }

  private static void applyRandomChanges(long seed, Map<Long, String> values, List<Long> elements) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 100; count++) {
      long number = random.nextLong(-3000, 3000);
      int choice = random.nextInt(4000);
      if (choice == 0) {
        values.clear();
        elements.clear();
      } else if (choice < 4) {
        values.keySet().removeIf(each -> each < number);
        elements.removeIf(each -> each < number);
      } else if (choice < 8) {
        values.replaceAll((_, value) -> value + "r");
      } else if (choice < 50) {
        elements.add(random.nextInt(elements.size() + 1), number);
      } else if (choice < 100 && !elements.isEmpty()) {
        elements.remove(random.nextInt(elements.size()));
      } else if (choice < 1000 && !elements.isEmpty()) {
        values.remove(choice % 2 == 0 ? elements.removeFirst() : elements.removeLast());
      } else {
        values.merge(
            number, "x".repeat(random.nextInt(choice % 50 == 0 ? 5000 : 300)), String::concat);
        elements.add(choice % 3 == 0 ? 0 : elements.size(), number);
      }
    }
  }

  @Test
  void rangesAreRemovedAsFromAnArrayList() {
    SplittableRandom random = new SplittableRandom(1);
    List<Long> expected = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      List<Long> added = random.longs(random.nextInt(300)).boxed().toList();
      expected.addAll(added);
      int fromIndex = round % 4 == 0 ? 0 : random.nextInt(expected.size() + 1);
      int toIndex =
          round % 4 == 1 ? expected.size() : random.nextInt(fromIndex, expected.size() + 1);
      expected.subList(fromIndex, toIndex).clear();

      runCallback(
          0,
          state -> {
            state.getList(list).addAll(added);
            state.getList(list).subList(fromIndex, toIndex).clear();
          });

      assertThat(readState(0, state -> List.copyOf(state.getList(list)))).isEqualTo(expected);
    }
  }

  /** Only the JDK's code and the list's run here, and neither is instrumented. */
  @Test
  void longOperationOfAListIsAborted() {
    Custom definition = (Custom) Fixtures.loadComponent(DEFINITION);
    CompletableFuture<PoisonRecordException> stuckCallback = new CompletableFuture<>();
    CustomFactory factory =
        CustomFactory.load(definition, getClass().getClassLoader())
            .withCallbackPolicy(
                new CallbackPolicy(
                    Duration.ofMillis(200), List.of(), null, stuckCallback::complete));
    harness =
        new ComponentHarness(
            definition.signature(),
            output -> factory.createOperator(OperatorOptions.DEFAULT, output));
    Consumer<State> searchList =
        state -> {
          state.getList(list).add(1L);
          while (!stuckCallback.isDone() && state.getList(list).contains(1L)) {
            Thread.onSpinWait();
          }
        };

    assertThatThrownBy(() -> runCallback(0, searchList)).hasMessageContaining("ran for more than");
    assertThat(stuckCallback).isNotDone();
  }

  @Test
  void holdsKeysThatAreLongerThanAPage() {
    Map<String, Long> expected = new TreeMap<>();
    LongStream.range(0, 500).forEach(index -> expected.put("k".repeat(3000) + index, index));

    runCallback(0, state -> state.getMap(mapByText).putAll(expected));

    assertThat(readState(0, state -> Map.copyOf(state.getMap(mapByText)))).isEqualTo(expected);
  }

  @Test
  void failureDecodesOnlyTheEntryThatItHasChanged() {
    fillMap(0);
    decodeCount = 0;

    LongStream.range(0, 500)
        .forEach(
            id ->
                runCallback(
                    0,
                    state -> {
                      state.getMap(map).remove(id);
                      throw new IllegalArgumentException("planted");
                    }));

    assertThat(decodeCount).isEqualTo(500);
    assertThat(readState(0, state -> Map.copyOf(state.getMap(map)).size())).isEqualTo(5000);
  }

  @Test
  void removalClearAndExpiryFreeAllPages() {
    fillMap(0);
    runCallback(0, state -> state.getMap(map).values().removeIf(_ -> true));
    assertThat(countPartitionsAndPages()).isEqualTo(1);

    fillMap(0);
    runCallback(0, State::clear);
    assertThat(countPartitionsAndPages()).isZero();

    fillMap(0);
    fillMap(1);
    assertThat(countPartitionsAndPages()).isGreaterThan(200);
    harness.advanceTime(2 * Fixtures.HOUR);
    assertThat(countPartitionsAndPages()).isZero();
  }

  @Test
  void largeObjectIsRestoredAfterCallbacksThatChangedPages() {
    fillMap(0);
    runCallback(0, state -> state.setObject(text, new StringBuilder("x".repeat(20_000))));
    Consumer<State> moveEntry =
        state -> {
          state
              .getObject(text)
              .append(state.getMap(map).remove(state.getMap(map).size() - 1L).charAt(0));
          if (state.getMap(map).size() < 4997) {
            throw new IllegalStateException("planted");
          }
        };

    LongStream.range(0, 5).forEach(_ -> runCallback(0, moveEntry));

    assertThat(harness.getErrors()).hasSize(2);
    assertThat(readState(0, state -> state.getObject(text).substring(19_999))).isEqualTo("xvvv");
  }

  private void fillMap(int key) {
    runCallback(
        key,
        state ->
            LongStream.range(0, 5000).forEach(id -> state.getMap(map).put(id, "v".repeat(50))));
  }

  private long countPartitionsAndPages() {
    return harness.getOperator().getTables().stream()
        .mapToLong(named -> named.table().getPartitionCount())
        .sum();
  }

  private Object readState(int key, Function<State, Object> reader) {
    List<Object> results = new ArrayList<>();
    runCallback(key, state -> results.add(reader.apply(state)));
    return results.getFirst();
  }

  private void runCallback(int key, Consumer<State> newCallback) {
    callback = newCallback;
    harness.sendRecord("events", Map.of("key", key));
  }
}
