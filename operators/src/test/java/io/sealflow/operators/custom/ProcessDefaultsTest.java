package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.Component.Custom;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.guard.CallbackMonitor;
import io.sealflow.operators.guard.ProcessDefaults;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.engine.CallbackPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessDefaultsTest {
  private static final ProcessDefaults FOREIGN_DEFAULTS =
      new ProcessDefaults(
          Locale.GERMANY, Locale.GERMANY, Locale.GERMANY, TimeZone.getTimeZone("Asia/Tokyo"));
  private static final String SOURCE =
      """
      import io.sealflow.api.*;
      import java.time.*;
      import java.time.format.*;
      import java.util.*;
      public class Subject implements Component {
        Output output;
        String configured;
        static Object evaluate() { return %s; }
        public void configure(Configuration configuration) {
          output = configuration.getOutput("out");
          configured = evaluate().toString();
        }
        public void onRecord(Row row, State state) {
          output.setString(output.getField("configured"), configured);
          output.setString(output.getField("computed"), evaluate().toString()).emit();
        }
      }
      """;

  @TempDir Path directory;

  @AfterEach
  void restoreDefaults() {
    callWithDefaults(ProcessDefaults.MACHINE, Locale::getDefault);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      String.format("%tF %<tH", 0L) | 1970-01-01 00
      "" + new Date(0) | Thu Jan 01 00:00:00 UTC 1970
      Instant.EPOCH.atZone(Clock.systemDefaultZone().getZone()).getHour() | 0
      DateTimeFormatter.ofLocalizedDate(FormatStyle.LONG).format(LocalDate.EPOCH) | January 1, 1970
      new Scanner("1.500").nextDouble() | 1.5
      Optional.of(0L).map(time -> { TimeZone.setDefault(TimeZone.getTimeZone("GMT+9")); return "%tH".formatted(time); }).get() | 00
      Optional.of("1.500").map(text -> { List.of(Locale.GERMANY).forEach(Locale::setDefault); return new Scanner(text).nextDouble(); }).get() | 1.5
      Optional.of("1.500").map(text -> { Locale.setDefault(Locale.Category.FORMAT, Locale.GERMANY); return new Scanner(text).nextDouble(); }).get() | 1.5
      Locale.FRANCE.getDisplayCountry() | France
      """)
  void theJdkReadsPortableDefaultsForAJar(String expression, String expected) throws IOException {
    assertThat(runComponent(expression, RuleVersion.CURRENT))
        .containsExactly(Map.of("configured", expected, "computed", expected));
    assertThat(ComponentJars.hasCorrectedResults(List.of(compileJar(expression)), RuleVersion.V4))
        .isTrue();
  }

  @Test
  void earlierRulesReadTheMachinesDefaults() throws IOException {
    String expected = ProcessDefaults.MACHINE.locale() + ProcessDefaults.MACHINE.timeZone().getID();

    assertThat(runComponent("Locale.getDefault() + TimeZone.getDefault().getID()", RuleVersion.V3))
        .containsExactly(Map.of("configured", expected, "computed", expected));
  }

  @Test
  void jarOfReleaseWithoutProcessDefaultsKeepsWhatItHasSet() throws IOException {
    String expression =
        "Optional.of(0L).map(time -> { if (System.clearProperty(\"subject.zone\") != null) { TimeZone.setDefault(TimeZone.getTimeZone(\"GMT+5\")); } return \"%tH\".formatted(time); }).get()";
    System.setProperty("subject.zone", "unset");
    try {
      assertThat(runComponent(expression, RuleVersion.V4))
          .containsExactly(Map.of("configured", "05", "computed", "05"));
    } finally {
      restoreDefaults();
      TimeZone.setDefault(ProcessDefaults.MACHINE.timeZone());
    }
  }

  @Test
  void concurrentCallbacksKeepTheirOwnDefaults() {
    List<CompletableFuture<Set<String>>> results =
        Stream.of(ProcessDefaults.PORTABLE, FOREIGN_DEFAULTS, ProcessDefaults.PORTABLE)
            .map(
                defaults ->
                    CompletableFuture.supplyAsync(
                        () -> collectFormattedValues(defaults), task -> new Thread(task).start()))
            .toList();

    assertThat(results.stream().map(CompletableFuture::join))
        .containsExactly(Set.of("1.5 00"), Set.of("1,5 09"), Set.of("1.5 00"));
  }

  private static Set<String> collectFormattedValues(ProcessDefaults defaults) {
    return Stream.generate(() -> callWithDefaults(defaults, () -> "%.1f %tH".formatted(1.5, 0L)))
        .limit(5_000)
        .collect(Collectors.toSet());
  }

  private List<Map<String, Object>> runComponent(String expression, RuleVersion rules)
      throws IOException {
    Custom loaded =
        (Custom)
            Fixtures.loadComponent(
                """
                {type: custom, class: Subject, inputs: {events: events},
                outputs: {out: {configured: string, computed: string}},
                paths: [{from: events, to: out, label: CR}]}""");
    Custom definition = new Custom(loaded.signature(), "Subject", Map.of(), rules);
    CustomFactory factory =
        CustomFactory.load(
            definition, ComponentJars.createClassLoader(List.of(compileJar(expression))));
    callWithDefaults(FOREIGN_DEFAULTS, Locale::getDefault);
    ComponentHarness harness =
        new ComponentHarness(
            definition.signature(),
            output -> factory.createOperator(OperatorOptions.DEFAULT, output));
    callWithDefaults(FOREIGN_DEFAULTS, Locale::getDefault);
    return harness.sendRecord("events", Map.of()).getOutput("out");
  }

  private static <T> T callWithDefaults(ProcessDefaults defaults, Supplier<T> action) {
    return CallbackMonitor.callGuarded(CallbackPolicy.UNLIMITED, defaults, "test", "test", action);
  }

  private byte[] compileJar(String expression) throws IOException {
    Path source =
        Files.writeString(directory.resolve("Subject.java"), SOURCE.formatted(expression));
    String classes = directory.resolve("classes").toString();
    String classPath = System.getProperty("java.class.path");
    Path jar = directory.resolve("subject.jar");
    MutationTrackingTest.runTool(
        "javac", "-proc:none", "-cp", classPath, "-d", classes, source.toString());
    MutationTrackingTest.runTool("jar", "cf", jar.toString(), "-C", classes, ".");
    return Files.readAllBytes(jar);
  }
}
