package io.sealflow.operators.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sealflow.api.Component;
import io.sealflow.model.Component.Custom;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.CodeTransform;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallbackLimitsTest {
  private static final String CLASS_NAME = RunawayComponent.class.getName();

  private final CompletableFuture<PoisonRecordException> stuckCallback = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "loop",
        "recursion",
        "stream",
        "regex",
        "predicate",
        "match-predicate",
        "reference",
        "string-reference",
        "split",
        "split-stream",
        "split-delimiters",
        "sleep",
        "catch",
        "array",
        "string",
        "stack",
        "wrapped"
      })
  void runawayCallbackFailsTheOperatorAndCausesNoOutput(String name) {
    ComponentHarness harness = createHarness(Duration.ofMillis(200), List.of(), null);
    assertThatThrownBy(() -> sendRecord(harness, name, 7))
        .isInstanceOf(PoisonRecordException.class)
        .hasMessageContainingAll("component 'subject'", "\"key\":7", "\"name\":\"" + name);
    assertThat(harness.getOutput("out")).isEmpty();
    assertThat(harness.getErrors()).isEmpty();
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void skippedRecordGoesToErrorsAndOthersAreProcessed() {
    PoisonRecord record = findPoisonRecord("array", 7);
    ComponentHarness harness = createHarness(Duration.ofMinutes(1), List.of(record), null);
    List.of("first", "array", "throw", "last").forEach(name -> sendRecord(harness, name, 7));
    assertThat(harness.getOutput("out")).hasSize(2);
    assertThat(harness.getErrors().stream().map(error -> error.get("code")))
        .containsExactly("POISON_RECORD", "COMPONENT_EXCEPTION");
    assertThatThrownBy(() -> sendRecord(harness, "array", 8)).hasMessageContaining("\"key\":8");
  }

  @Test
  void knownRecordFailsWithoutACallback() {
    PoisonRecord record = findPoisonRecord("loop", 7);
    ComponentHarness harness = createHarness(Duration.ofDays(1), List.of(), record);
    sendRecord(harness, "other", 7);
    assertThatThrownBy(() -> sendRecord(harness, "loop", 7)).hasMessageContaining("before");
  }

  @Test
  void callbackThatCannotBeAbortedIsReportedFromAnotherThread() {
    ComponentHarness harness = createHarness(Duration.ofMillis(200), List.of(), null);
    CompletableFuture<Void> call;
    synchronized (Component.class) {
      call = CompletableFuture.runAsync(() -> sendRecord(harness, "lock", 7));
      assertThat(stuckCallback.join()).hasMessageContainingAll("could not be aborted", "lock");
    }
    assertThatThrownBy(call::join).hasCauseInstanceOf(PoisonRecordException.class);
  }

  private PoisonRecord findPoisonRecord(String name, long key) {
    ComponentHarness harness = createHarness(Duration.ofMillis(200), List.of(), null);
    return catchThrowableOfType(PoisonRecordException.class, () -> sendRecord(harness, name, key))
        .getRecord();
  }

  private static void sendRecord(ComponentHarness harness, String name, long key) {
    harness.sendRecord("events", Map.of("key", key, "name", name, "time", 0, "hour", 0));
  }

  private ComponentHarness createHarness(
      Duration timeout, List<PoisonRecord> skippedRecords, PoisonRecord knownRecord) {
    Custom definition =
        (Custom)
            Fixtures.loadComponent(
                """
                {type: custom, class: %s, inputs: {events: events},
                outputs: {out: {key: {type: int64, optional: true}}},
                paths: [{from: events, to: out, label: CR, preserves: [key]}]}"""
                    .formatted(CLASS_NAME));
    OperatorFactory factory =
        CustomFactory.load(definition, new InstrumentingLoader())
            .withCallbackPolicy(
                new CallbackPolicy(timeout, skippedRecords, knownRecord, stuckCallback::complete));
    return new ComponentHarness(
        definition.signature(), output -> factory.createOperator(OperatorOptions.DEFAULT, output));
  }

  /** Instruments {@link RunawayComponent} as if it came from a jar. */
  private static final class InstrumentingLoader extends ClassLoader {
    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.equals(CLASS_NAME)) {
        return RunawayComponent.class.getClassLoader().loadClass(name);
      }
      try (InputStream input =
          RunawayComponent.class.getResourceAsStream("RunawayComponent.class")) {
        byte[] bytes =
            AbortInstrumentation.instrumentClass(
                input.readAllBytes(),
                RunawayComponent.class.getClassLoader(),
                CodeTransform.ACCEPT_ALL);
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException exception) {
        throw new ClassNotFoundException(name, exception);
      }
    }
  }
}
