package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.sealflow.model.RuleVersion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which copy of a library a component gets. Release 0.4.0 added RE2/J, and all had Jackson. */
class RuntimeLibrariesTest {
  private static final String SUBJECT =
      "package com.example; public class Subject { %s public static Object evaluate() throws Exception { return %s; } }";
  private static final String OWN_PATTERN =
      "package com.google.re2j; public class Pattern { public static String quote(String text) { return \"shipped\"; } }";
  private static final String QUOTE = "com.google.re2j.Pattern.quote(\"runtime\")";
  private static final String SERIALIZE =
      "new com.fasterxml.jackson.databind.ObjectMapper().writeValueAsString(new Subject())";
  private static final String FIELDS =
      "public int id; @com.fasterxml.jackson.annotation.JsonIgnore public int secret;";

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void everyReleaseRunsTheJarsCopyOfALibraryThatItLacked(RuleVersion rules) throws Exception {
    ClassLoader loader =
        ComponentJars.createClassLoader(
            List.of(createSubject("", QUOTE), createJar(Map.of("Pattern.java", OWN_PATTERN))));
    boolean isAmbiguous = !rules.isAtLeast(RuleVersion.V4);

    assertThat(evaluate(loader, rules)).isEqualTo("shipped");
    assertThat(ComponentJars.holdsLaterLibrary(loader, rules)).isEqualTo(isAmbiguous);
    assertThat(evaluate(ComponentJars.addLaterLibraries(loader), rules))
        .isEqualTo(isAmbiguous ? "runtime" : "shipped");
  }

  @Test
  void laterLibraryIsAbsentExceptForCorrectedJars() throws Exception {
    List<byte[]> jars = List.of(createSubject("", QUOTE));
    ClassLoader loader = ComponentJars.createClassLoader(jars);
    ClassLoader earlier = ComponentJars.selectLoader(loader, RuleVersion.V3);

    assertThatThrownBy(() -> evaluate(loader, RuleVersion.V3))
        .hasCauseInstanceOf(NoClassDefFoundError.class);
    assertThat(earlier.getResource("com/google/re2j/Pattern.class")).isNull();
    assertThat(earlier.resources("com/google/re2j/Pattern.class")).isEmpty();
    assertThat(evaluate(loader, RuleVersion.V4)).isEqualTo("runtime");
    assertThat(evaluate(ComponentJars.createCorrectionLoader(jars), RuleVersion.V3))
        .isEqualTo("runtime");
  }

  @Test
  void runtimesLibraryLinksToTheClassesOfTheJars() throws Exception {
    Path annotations =
        Path.of(JsonIgnore.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    byte[] subject = createSubject(FIELDS, SERIALIZE);
    List<byte[]> jars = List.of(subject, Files.readAllBytes(annotations));
    ClassLoader loader = ComponentJars.createClassLoader(jars);

    ComponentJars.requireCompatibleLibraries("com.example.Subject", loader);
    assertThat(evaluate(loader, RuleVersion.CURRENT)).isEqualTo("{\"id\":0}");
    assertThat(evaluate(loader, RuleVersion.V3)).isEqualTo("{\"id\":0}");
    assertThat(evaluate(loader, RuleVersion.V4)).isEqualTo("{\"id\":0,\"secret\":0}");
    assertThat(ComponentJars.hasCorrectedResults(jars, RuleVersion.V4)).isTrue();
    assertThat(ComponentJars.hasCorrectedResults(List.of(subject), RuleVersion.V4)).isFalse();
  }

  @Test
  void libraryThatCannotLinkToTheJarsIsRefusedIfItIsUsed() throws Exception {
    byte[] annotations =
        createJar(
            Map.of(
                "JsonIgnore.java",
                "package com.fasterxml.jackson.annotation; public @interface JsonIgnore {}"));
    ClassLoader using =
        ComponentJars.createClassLoader(List.of(createSubject(FIELDS, SERIALIZE), annotations));
    List<byte[]> unrelated = List.of(createSubject(FIELDS, QUOTE), annotations);

    assertThatThrownBy(() -> ComponentJars.requireCompatibleLibraries("com.example.Subject", using))
        .hasMessageContainingAll("jackson-databind", "JsonIgnore.value");
    ComponentJars.requireCompatibleLibraries(
        "com.example.Subject", ComponentJars.createClassLoader(unrelated));
    assertThat(ComponentJars.hasCorrectedResults(unrelated, RuleVersion.V4)).isFalse();
  }

  @Test
  void furtherProviderOrLibraryChangesTheCode() throws Exception {
    byte[] subject = createSubject("", QUOTE);
    byte[] first = createJar(Map.of("META-INF/services/com.example.Rule", "com.example.First"));
    byte[] second = createJar(Map.of("META-INF/services/com.example.Rule", "com.example.Second"));
    byte[] library = createJar(Map.of("Pattern.java", OWN_PATTERN));

    assertThat(ComponentJars.retainsCode(List.of(first), List.of(first, second))).isFalse();
    assertThat(ComponentJars.retainsCode(List.of(first, second), List.of(first))).isFalse();
    assertThat(ComponentJars.retainsCode(List.of(subject), List.of(subject, library))).isFalse();
    assertThat(ComponentJars.retainsCode(List.of(first), List.of(first, subject))).isTrue();
  }

  private static Object evaluate(ClassLoader loader, RuleVersion rules) throws Exception {
    return ComponentJars.selectLoader(loader, rules)
        .loadClass("com.example.Subject")
        .getMethod("evaluate")
        .invoke(null);
  }

  private byte[] createSubject(String members, String expression) throws Exception {
    return createJar(Map.of("Subject.java", SUBJECT.formatted(members, expression)));
  }

  /** Compiles the Java files among {@code files}; the others are resources. */
  private byte[] createJar(Map<String, String> files) throws Exception {
    Path root = Files.createTempDirectory(directory, "jar");
    Path classes = Files.createDirectory(root.resolve("classes"));
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    for (var file : files.entrySet()) {
      boolean isSource = file.getKey().endsWith(".java");
      Path path = (isSource ? root : classes).resolve(file.getKey());
      Files.createDirectories(path.getParent());
      Files.writeString(path, file.getValue());
      if (isSource) {
        arguments.add(path.toString());
        MutationTrackingTest.runTool("javac", arguments.toArray(String[]::new));
      }
    }
    Path jar = root.resolve("subject.jar");
    MutationTrackingTest.runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    return Files.readAllBytes(jar);
  }
}
