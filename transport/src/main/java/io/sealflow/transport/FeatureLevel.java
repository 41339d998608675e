package io.sealflow.transport;

import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one network knows of the cluster's feature level, and the releases that it therefore
 * accepts. Only a committed level is ever sent, so a node's message proves its level.
 */
public final class FeatureLevel {
  private final SoftwareRelease release;
  private final IntConsumer store;
  private volatile int level;

  /**
   * Starts at a stored {@code level}.
   *
   * @param store makes a higher level durable, before anything is encoded at it
   */
  public FeatureLevel(SoftwareRelease release, int level, IntConsumer store) {
    this.release = release;
    this.level = level;
    this.store = store;
  }

  /** Creates that of a process that stores nothing. */
  public static FeatureLevel createTransient() {
    SoftwareRelease release = SoftwareRelease.CURRENT;
    return new FeatureLevel(release, release.minLevel(), level -> {});
  }

  /** May be called from any thread. */
  public int get() {
    return level;
  }

  /** Returns whether the level has risen. */
  boolean raise(int newLevel) {
    if (newLevel <= level) {
      return false;
    }
    if (!release.supports(newLevel)) {
      throw new ClusterException(release.describeMismatch("this process", newLevel));
    }
    store.accept(newLevel);
    level = newLevel;
    return true;
  }

  ReleaseGreeting createGreeting() {
    return new ReleaseGreeting(release, level);
  }

  /** Returns why this side cannot run at the level of {@code node}, or null. */
  @Nullable String findOwnMismatch(ReleaseGreeting node) {
    return release.supports(node.featureLevel())
        ? null
        : release.describeMismatch("this process", node.featureLevel());
  }

  boolean isOutdatedBy(ReleaseGreeting node) {
    return node.featureLevel() > release.maxLevel();
  }
}
