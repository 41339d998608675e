package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealflow.model.RuleVersion;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.operators.guard.StoredZoneRules;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComponentJarsTest {
  /** The runtime has another class {@code JsonToken}. */
  private static final String SOURCE =
      """
      package com.fasterxml.jackson.core;
      import java.time.*;
      import java.util.*;
      import java.util.stream.*;
      interface JsonToken { static String getOrigin() { return "shipped"; } }
      public class Subject {
        public static class Provider implements JsonToken {}
        public static Object evaluate() throws Exception { return %s; }
      }
      """;

  private static final String CLASS_NAME = "com.fasterxml.jackson.core.Subject";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      JsonToken.getOrigin() | shipped
      ServiceLoader.load(JsonToken.class).stream().count() | 1
      Subject.class.getResource("Subject.class").openStream().read() | 202
      IntStream.range(0, 700).allMatch(x -> Math.exp(x) == StrictMath.exp(x)) | true
      DoubleStream.of(1).map(Math::exp).sum() | 2.7182818284590455
      Stream.of("I").map(String::toLowerCase).toList() + "i".toUpperCase() | [i]I
      String.format("%.1f", 1.5) + " %.1f".formatted(2.5) | 1.5 2.5
      Stream.of("0.0").map(java.text.DecimalFormat::new).toList().get(0).format(1.5) | 1.5
      java.time.ZoneId.systemDefault() + " " + Locale.getDefault(Locale.Category.FORMAT) | Z en_US
      """)
  void resultDependsOnlyOnTheJars(String expression, String expected) throws Exception {
    List<byte[]> jars = compileJar(expression);
    assertThat(evaluateInTurkish(jars, RuleVersion.CURRENT)).isEqualTo(expected);
    assertThat(ComponentJars.hasCorrectedResults(jars, RuleVersion.V3)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Map.of(5, 0, 1, 0, 4, 0, 2, 0, 3, 0).keySet() | [5, 1, 4, 2, 3]
      Map.ofEntries(Map.entry(3, 1), Map.entry(1, 2), Map.entry(4, 3), Map.entry(2, 4)) | {3=1, 1=2, 4=3, 2=4}
      Set.of(5, 1, 4, 2, 3) | [5, 1, 4, 2, 3]
      Set.of(5, 1, 4, 2, 3, 11, 6, 10, 7, 9, 8) | [5, 1, 4, 2, 3, 11, 6, 10, 7, 9, 8]
      Stream.of(List.of(5, 1, 5, 4, 2, 3)).map(Set::copyOf).toList() | [[5, 1, 4, 2, 3]]
      Map.copyOf(Map.of(5, 0, 1, 0, 4, 0, 2, 0, 3, 0)).keySet() | [5, 1, 4, 2, 3]
      Stream.of(5, 1, 4, 2, 3).collect(Collectors.toUnmodifiableSet()) | [5, 1, 4, 2, 3]
      Stream.of(5, 1, 4, 2, 3).collect(Collectors.toUnmodifiableMap(x -> x, x -> 0)).keySet() | [5, 1, 4, 2, 3]
      Stream.of(5, 1, 4, 2, 5).collect(Collectors.toUnmodifiableMap(x -> x, x -> 1, Integer::sum)) | {5=2, 1=1, 4=1, 2=1}
      """)
  void immutableCollectionsKeepTheOrderOfTheirArguments(String expression, String expected)
      throws Exception {
    List<byte[]> jars = compileJar(expression);
    assertThat(evaluateInTurkish(jars, RuleVersion.CURRENT)).isEqualTo(expected);
    assertThat(ComponentJars.hasCorrectedResults(jars, RuleVersion.V4)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Map.of(1, 0, 2, 0).get(null) | NullPointerException
      Set.of(1, 2).contains(null) | NullPointerException
      Set.of(1, 1) | IllegalArgumentException
      Map.of(1, 0, 1, 0) | IllegalArgumentException
      Map.of(1, 0, 2, 0).remove(3) | UnsupportedOperationException
      Stream.of(1, 1).collect(Collectors.toUnmodifiableMap(x -> x, x -> 0)) | IllegalStateException
      """)
  void immutableCollectionsFailAsThoseOfTheJdk(String expression, String expected)
      throws Exception {
    List<byte[]> jars = compileJar(expression);
    for (RuleVersion rules : List.of(RuleVersion.V4, RuleVersion.CURRENT)) {
      Throwable failure = catchThrowable(() -> evaluateInTurkish(jars, rules)).getCause();
      assertThat(failure.getClass().getSimpleName()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      String::toLowerCase | i
      "I"::matches | true
      """)
  void serializedReferenceToAReplacedMethodIsRestored(String reference, String expected)
      throws Exception {
    String expression =
        """
        ((java.util.concurrent.Callable<Object>) () -> {
          interface Mapper extends java.io.Serializable { Object apply(String text); }
          var bytes = new java.io.ByteArrayOutputStream();
          new java.io.ObjectOutputStream(bytes).writeObject((Mapper) %s);
          var input = new java.io.ByteArrayInputStream(bytes.toByteArray());
          return ((Mapper) new java.io.ObjectInputStream(input).readObject()).apply("I");
        }).call()"""
            .formatted(reference);
    assertThat(evaluateInTurkish(compileJar(expression), RuleVersion.CURRENT)).isEqualTo(expected);
  }

  /** The deploying JDK had another offset for Paris, one further zone, and no Tokyo. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Instant.EPOCH.atZone(ZoneId.of("Europe/Paris")) | 1970-01-01T05:00+05:00[Europe/Paris]
      Stream.of("Europe/Paris").map(ZoneId::of).toList().get(0).getRules().getOffset(Instant.EPOCH) | +05:00
      ZonedDateTime.parse("1970-01-01T00:00Z[Europe/Paris]").getHour() | 5
      ZonedDateTime.parse("1970-01-01T00:00Z[Europe/Added]").getHour() | 5
      Instant.EPOCH.atZone((ZoneId) ZoneId.class.getMethod("of", String.class).invoke(null, "Europe/Paris")).getHour() | 5
      new java.util.concurrent.FutureTask<>(() -> ZoneId.of("Asia/Tokyo")) {{ run(); }}.state() | FAILED
      ZoneId.getAvailableZoneIds() | [Europe/Added, Europe/Paris]
      TimeZone.getTimeZone("Europe/Paris").getOffset(0) / 3600000 | 5
      TimeZone.getTimeZone(ZoneId.of("Europe/Paris")).getOffset(0) / 3600000 | 5
      Stream.of("Asia/Tokyo", "GMT+2").map(TimeZone::getTimeZone).map(TimeZone::getID).toList() | [GMT, GMT+02:00]
      List.of(TimeZone.getAvailableIDs(5 * 3600000)) | [Europe/Paris]
      """)
  void namedZonesHaveTheStoredRules(String expression, String expected) throws Exception {
    ZoneRules rules = ZoneOffset.ofHours(5).getRules();
    List<byte[]> jars =
        ComponentJars.addZoneRules(
            compileJar(expression),
            new StoredZoneRules(
                Map.of("Europe/Paris", rules, "Europe/Added", rules),
                Map.of("Europe/Paris", TimeZone.getTimeZone("GMT+5"))));

    assertThat(evaluateInTurkish(jars, RuleVersion.CURRENT)).isEqualTo(expected);
    assertThat(Instant.EPOCH.atZone(ZoneId.of("Europe/Paris")).getHour()).isEqualTo(1);
    assertThat(Instant.EPOCH.atZone(ZoneId.of("Asia/Tokyo")).getHour()).isEqualTo(9);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Duration.ofHours(1).toMinutes() | 60 | 1
      ZoneId.of("Europe/Paris").getRules().getDaylightSavings(Instant.parse("2026-07-01T00:00:00Z")) | PT1H | 2
      TimeZone.getTimeZone("PST").getOffset(1782864000000L) / 3600000 | -7 | 2
      """)
  void storesTheLocalRulesOnceForJarsThatUseZones(String expression, String expected, int jarCount)
      throws Exception {
    List<byte[]> original = compileJar(expression);
    List<byte[]> jars = ComponentJars.addZoneRules(original);

    assertThat(jars).hasSize(jarCount);
    assertThat(jars.getLast()).hasSizeLessThan(300_000);
    assertThat(ComponentJars.addZoneRules(original)).containsExactlyElementsOf(jars);
    assertThat(ComponentJars.addZoneRules(jars)).containsExactlyElementsOf(jars);
    assertThat(ComponentJars.retainsCode(original, jars)).isTrue();
    assertThat(evaluateInTurkish(jars, RuleVersion.CURRENT)).isEqualTo(expected);
  }

  @Test
  void earlierRulesKeepTheRuntimesLibrariesAndDefaults() throws Exception {
    List<byte[]> jars = compileJar("JsonToken.class.isEnum() + \" %.1f\".formatted(1.5)");
    assertThat(evaluateInTurkish(jars, RuleVersion.V3)).isEqualTo("true 1,5");
  }

  @Test
  void namesCallsWithoutAReplacement() throws Exception {
    ClassLoader loader = ComponentJars.createClassLoader(compileJar("Calendar.getInstance()"));
    assertThatThrownBy(() -> ComponentJars.requirePortableCalls(CLASS_NAME, loader))
        .hasMessageContaining("[java.util.Calendar.getInstance]");
  }

  @ParameterizedTest
  @CsvSource({
    "com.fasterxml.dates, com.fasterxml.dates.Days.getDay(), true",
    "com.fasterxml.dates, 1, false",
    "org.library, org.library.Days.getDay(), false"
  })
  void refusalCoversTheUsedClassesOfTheSameDomain(
      String packageName, String expression, boolean isRefused) throws Exception {
    Files.writeString(
        Files.createDirectories(directory.resolve(packageName.replace('.', '/')))
            .resolve("Days.java"),
        "package %s; public class Days { public static Object getDay() { return java.util.Calendar.getInstance(); } }"
            .formatted(packageName));
    ClassLoader loader = ComponentJars.createClassLoader(compileJar(expression));

    Throwable refusal =
        catchThrowable(() -> ComponentJars.requirePortableCalls(CLASS_NAME, loader));

    assertThat(refusal instanceof InvalidComponentException).isEqualTo(isRefused);
  }

  private static String evaluateInTurkish(List<byte[]> jars, RuleVersion rules) throws Exception {
    ClassLoader loader = ComponentJars.selectLoader(ComponentJars.createClassLoader(jars), rules);
    Locale original = Locale.getDefault();
    Locale.setDefault(Locale.of("tr"));
    try {
      return loader.loadClass(CLASS_NAME).getMethod("evaluate").invoke(null).toString();
    } finally {
      Locale.setDefault(original);
    }
  }

  private List<byte[]> compileJar(String expression) throws Exception {
    Path classes = directory.resolve("classes");
    Path services = Files.createDirectories(classes.resolve("META-INF/services"));
    Files.writeString(
        services.resolve("com.fasterxml.jackson.core.JsonToken"), CLASS_NAME + "$Provider");
    Files.writeString(directory.resolve("Subject.java"), SOURCE.formatted(expression));
    Path jar = directory.resolve("subject.jar");
    try (Stream<Path> files = Files.walk(directory)) {
      Stream<String> sources = files.map(Path::toString).filter(name -> name.endsWith(".java"));
      MutationTrackingTest.runTool(
          "javac",
          Stream.concat(Stream.of("-proc:none", "-d", classes.toString()), sources)
              .toArray(String[]::new));
    }
    MutationTrackingTest.runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    return List.of(Files.readAllBytes(jar));
  }
}
