package io.sealflow.node;

/**
 * The one feature release of the JDK on which nodes run. Java SE fixes the Unicode version of each,
 * and with it the results of case mappings, character classes, normalization and regular
 * expressions. Another one could neither agree with its peers nor replay committed output.
 */
final class JdkRelease {
  /** Has Unicode 16.0. Before raising it, see journal/component-jars.md. */
  private static final int FEATURE_VERSION = 25;

  private JdkRelease() {}

  static void requireSupportedVersion(Runtime.Version version) {
    if (version.feature() != FEATURE_VERSION) {
      throw new IllegalArgumentException(
          "a node needs JDK %d, but runs on JDK %s, whose Unicode tables would give other results; set JAVA_HOME"
              .formatted(FEATURE_VERSION, version));
    }
  }
}
