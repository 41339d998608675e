package io.sealflow.protocol.metadata;

/** A metadata version, and the {@link Timeline} in which it was committed. */
public record HistoryPosition(Timeline timeline, long version) {
  /** Belongs to every history. */
  public static final HistoryPosition UNKNOWN = new HistoryPosition(new Timeline(0, 0), 0);

  /** Returns the position that {@code metadata} has reached. */
  public static HistoryPosition getLatest(ClusterMetadata metadata) {
    Timeline timeline = metadata.getLastRecord(RecordKey.Kind.TIMELINE, Timeline.class);
    return timeline == null ? UNKNOWN : new HistoryPosition(timeline, metadata.getVersion());
  }

  /** Returns whether {@code metadata} shows that its history lacks this position. */
  public boolean hasDiverged(ClusterMetadata metadata) {
    return timeline.number() <= getLatest(metadata).timeline.number() && !isContainedIn(metadata);
  }

  /**
   * Returns false if the history of {@code metadata} has diverged before this position, or if that
   * copy has not reached the timeline yet. A timeline whose record is deleted counts as contained.
   */
  public boolean isContainedIn(ClusterMetadata metadata) {
    Timeline stored = metadata.getRecord(timeline.getKey(), Timeline.class);
    if (stored == null) {
      return timeline.number() <= getLatest(metadata).timeline.number();
    }
    long endVersion = metadata.getRecordVersion(Timeline.getKey(timeline.number() + 1));
    return stored.equals(timeline) && (endVersion == 0 || version < endVersion);
  }
}
