package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many slow callbacks neither block their node nor change the output. */
class SlowCallbackTest extends PoisonFixture {
  private static final int FAST_RECORD_COUNT = 3000;
  private static final int RECORD_COUNT = FAST_RECORD_COUNT + 900;
  private static final int CHAIN_LENGTH = 900;
  private static final Duration CALLBACK_TIME = Duration.ofMillis(30);

  /** The node that has made the latest call of an engine. */
  private static SimulatedNode runningNode;

  /** Emits each id: from its record, or from the close or the timer of its partition. */
  public static final class SlowEmitter implements Component {
    private InputField id;
    private LongSlot storedId;
    private Output out;
    private String callback;

    @Override
    public void configure(Configuration configuration) {
      id = configuration.getInput("events").getField("id");
      storedId = configuration.declareLong();
      out = configuration.getOutput("out");
      callback = String.valueOf(configuration.getParameters().get("placement"));
      if (callback.startsWith("TIMER")) {
        configuration.enableTimers();
      }
    }

    @Override
    public void onRecord(Row row, State state) {
      switch (callback) {
        case "CLOSE" -> state.setLong(storedId, row.getLong(id));
        case "TIMER" -> {
          state.setLong(storedId, row.getLong(id));
          state.setTimer(1000);
        }
        case "TIMER_CHAIN" -> state.setTimer(state.isNew() ? 1 : CHAIN_LENGTH + 1);
        default -> emitId(row.getLong(id));
      }
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      if (!callback.equals("TIMER_CHAIN")) {
        onClose(state);
      } else if (timeMillis < CHAIN_LENGTH) {
        emitId(FAST_RECORD_COUNT + timeMillis);
        state.setTimer(timeMillis + 1);
      }
    }

    @Override
    public void onClose(State state) {
      emitId(state.getLong(storedId));
    }

    private void emitId(long value) {
      if (value >= FAST_RECORD_COUNT) {
        runningNode.consumeCpu(CALLBACK_TIME.toNanos());
      }
      out.setLong(out.getField("id"), value).setLong(out.getField("release"), 0);
      out.setLong(out.getField("number"), 0).emit();
    }
  }

  enum SlowCallback {
    ARRIVAL(Placement.NONE.yaml),
    SEAL(Placement.SEAL.yaml),
    ORDER(Placement.ORDER.yaml),
    CLOSE(
        "paths: [{from: events, to: out, label: OW, gate: [id, hour], final: true, commutative: true}]"),
    TIMER(
        "order_by: [time]\n    release: prefix\n    paths: [{from: events, to: out, label: OW, gate: [id]}]"),
    TIMER_CHAIN(TIMER.yaml);

    final String yaml;

    SlowCallback(String yaml) {
      this.yaml = yaml;
    }
  }

  private SlowCallback callback;

  @Override
  Bundle createBundle(Placement placement, int release) {
    return Bundles.create(
        PIPELINE
            .formatted(producerCount, callback, callback.yaml)
            .replace("example.Subject", SlowEmitter.class.getName()),
        options);
  }

  @Override
  AssembledCluster createCluster() {
    return new AssembledCluster(
        simulation,
        nodes,
        WorkerSettings.DEFAULT,
        JournalSettings.SMALL,
        node ->
            bundle ->
                trackCalls(
                    CompiledPipeline.class, new PipelineCompiler().compile(bundle), node.id()));
  }

  /** Returns {@code target} such that it, and what it creates, set {@link #runningNode}. */
  private <T> T trackCalls(Class<T> type, T target, int nodeId) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("equals")) {
                return proxy == arguments[0];
              }
              runningNode = simulation.getNode(nodeId);
              return switch (method.invoke(target, arguments)) {
                case StageEngine engine -> trackCalls(StageEngine.class, engine, nodeId);
                case CompiledPipeline derived ->
                    trackCalls(CompiledPipeline.class, derived, nodeId);
                case Settlement settlement -> trackCalls(Settlement.class, settlement, nodeId);
                case Object result -> result;
                case null -> null;
              };
            }));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TIMER_CHAIN")
  void workersStayLiveAndEmitEachRowOnce(SlowCallback slowCallback) {
    callback = slowCallback;
    startProducer(Placement.NONE, 1);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.range(0, RECORD_COUNT).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()).thenCompose(_ -> producer.seal(HOUR)));

    assertNodesStayLive();

    assertThat(readColumn("subject.out", "id"))
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, RECORD_COUNT).boxed().toList());
    assertThat(getAlarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersStayLiveWhileOneRecordFiresManyTimers(boolean isWorkerRestarted) {
    callback = SlowCallback.TIMER_CHAIN;
    startProducer(Placement.NONE, 1);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    events.addRow(List.of(0L, 0L));
    events.addRow(List.of((long) CHAIN_LENGTH, 0L));
    await(producer.sendBatch(events.build()).thenCompose(_ -> producer.seal(HOUR)));
    if (isWorkerRestarted) {
      simulation.runFor(CALLBACK_TIME.multipliedBy(CHAIN_LENGTH / 2));
      getWorkers().getFirst().restart();
    }

    assertNodesStayLive();

    assertThat(readColumn("subject.out", "id"))
        .containsExactlyElementsOf(
            LongStream.range(1, CHAIN_LENGTH).mapToObj(time -> FAST_RECORD_COUNT + time).toList());
    assertThat(getAlarms()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"ARRIVAL", "SEAL", "ORDER"})
  void slowCallbacksCountAsProgress(SlowCallback slowCallback) {
    callback = slowCallback;
    startProducer(Placement.NONE, 1);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.range(0, RECORD_COUNT).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()).thenCompose(_ -> producer.seal(HOUR)));

    var ends = admin.waitUntilProcessed("subject.out", Duration.ofSeconds(5));
    simulation.runUntil(ends::isDone, Duration.ofMinutes(2));

    assertThat(ends).isCompleted();
  }

  private void assertNodesStayLive() {
    for (int second = 0; second < 60; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(await(admin.getStatus()).nodes())
          .as("the nodes after %d s", second)
          .allMatch(node -> node.record().live());
    }
  }
}
