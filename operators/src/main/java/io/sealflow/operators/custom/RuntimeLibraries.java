package io.sealflow.operators.custom;

import io.sealflow.model.RuleVersion;
import java.net.URL;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The third-party libraries on Sealflow's class path, and the releases that had them. */
final class RuntimeLibraries {
  private static final Pattern LIBRARY_URL =
      Pattern.compile("jar:file:.*/(?!sealflow-)([^/]+?)-\\d[^/]*\\.jar!/.*");

  /** The artifacts that each release has added. Any other one came with {@link #LATEST_RULES}. */
  private static final Map<RuleVersion, Pattern> ADDED_ARTIFACTS =
      Map.of(
          RuleVersion.V1,
          Pattern.compile(
              "HdrHistogram|agrona|antlr4-runtime|bc(pkix|prov|util)-jdk18on|commons-(lang3|text)"
                  + "|dagre|fastcsv|jackson-(annotations|core|databind)|jgrapht-core|jheaps|jspecify"
                  + "|kafka-clients|lz4-java|netty-(buffer|codec-base|common|handler|resolver)"
                  + "|netty-(tcnative|transport).*|picocli|ratis-.*|slf4j-(api|simple)"
                  + "|snakeyaml-engine|snappy-java|zstd-jni"),
          RuleVersion.V2,
          Pattern.compile("prometheus-metrics-.*"));

  /** The rules of the last release that has added a library. */
  static final RuleVersion LATEST_RULES = RuleVersion.V4;

  private RuntimeLibraries() {}

  /** Returns the artifact that holds {@code resource}, or null for the JDK and Sealflow itself. */
  static @Nullable String findArtifact(@Nullable URL resource) {
    if (resource == null) {
      return null;
    }
    Matcher matcher = LIBRARY_URL.matcher(resource.toString());
    return matcher.matches() ? matcher.group(1) : null;
  }

  /**
   * Returns whether {@code resource} belongs to a library that the release of {@code rules} lacked.
   */
  static boolean isAddedAfter(@Nullable URL resource, RuleVersion rules) {
    String artifact = rules.isAtLeast(LATEST_RULES) ? null : findArtifact(resource);
    return artifact != null
        && ADDED_ARTIFACTS.entrySet().stream()
            .noneMatch(
                added ->
                    rules.isAtLeast(added.getKey())
                        && added.getValue().matcher(artifact).matches());
  }
}
