package io.sealflow.protocol.wire;

/**
 * A release, and the feature levels at which it can run. A feature level fixes every format: it is
 * the {@link SinceRevision revision} of all records. See docs/internals/formats.md.
 *
 * @param version also that of the Maven artifacts and of the Python package
 */
public record SoftwareRelease(String version, int minLevel, int maxLevel) {
  public static final SoftwareRelease CURRENT = new SoftwareRelease("0.5.0", 4, 5);

  /** Names the releases that had no feature levels. */
  public static final String EARLY_VERSIONS = "0.3.0 or earlier";

  public boolean supports(int featureLevel) {
    return minLevel <= featureLevel && featureLevel <= maxLevel;
  }

  /**
   * Returns why {@code subject}, which runs this release, cannot be part of a cluster with the
   * unsupported {@code featureLevel}, and the remedy.
   */
  public String describeMismatch(String subject, int featureLevel) {
    return featureLevel > maxLevel
        ? "%s runs %s, which is too old for the cluster's feature level %d. Install a later release"
            .formatted(subject, this, featureLevel)
        : "%s runs %s, which is too new for the cluster's feature level %d. Upgrade through an earlier release, or stop all nodes first"
            .formatted(subject, this, featureLevel);
  }

  @Override
  public String toString() {
    return minLevel == maxLevel
        ? "%s (feature level %d)".formatted(version, minLevel)
        : "%s (feature levels %d to %d)".formatted(version, minLevel, maxLevel);
  }
}
