package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How operators have resolved the poison records of a shard, for all its replicas.
 *
 * @param inheritedSkips the records that the shard skips from its start, because its predecessors
 *     skipped all equal ones. They are stored with its first placement, and never change
 */
public record PoisonDecisions(
    int stage,
    int shard,
    List<Decision> decisions,
    @SinceRevision(INHERITANCE_LEVEL) List<PoisonRecord> inheritedSkips)
    implements MetadataRecord {
  /** The first feature level that has {@link #inheritedSkips}. */
  public static final int INHERITANCE_LEVEL = 5;

  /**
   * One decision.
   *
   * @param stoppedNodes the replicas that had stopped before the record. Another replica may have
   *     processed it, so its earlier checkpoints are void.
   * @param correction null if the record goes to the sink {@code errors} without a callback
   * @param skipPoint if not null, the skip applies only to the input after this point
   * @param isSingleRecord whether one of several equal records is skipped, or is left to the
   *     corrected jars although it precedes their switch point
   * @param countPoint for the skip of a single record, input that includes it
   * @param mayBeCommitted whether the record may have committed output, which no replica discards
   * @param outputEnds for the skip of a record, ends of computed logs whose entries precede it
   */
  public record Decision(
      PoisonRecord record,
      List<Integer> stoppedNodes,
      @Nullable Correction correction,
      @SinceRevision(3) @Nullable InputPoint skipPoint,
      @SinceRevision(3) boolean isSingleRecord,
      @SinceRevision(4) @Nullable InputPoint countPoint,
      @SinceRevision(4) boolean mayBeCommitted,
      @SinceRevision(value = 5, isOptional = true) List<LogPosition> outputEnds) {
    public Decision(
        PoisonRecord record, List<Integer> stoppedNodes, @Nullable Correction correction) {
      this(record, stoppedNodes, correction, null, false, null, false, List.of());
    }

    /** Returns an offset of {@code log} below which no entry stems from the record. */
    public long getOutputEnd(LogId log) {
      return outputEnds.stream()
          .filter(end -> end.log().equals(log))
          .mapToLong(LogPosition::offset)
          .max()
          .orElse(0);
    }
  }

  /** The shard runs the jars of another bundle for all input after {@code switchPoint}. */
  public record Correction(String fingerprint, int chunkCount, InputPoint switchPoint) {}

  /**
   * A boundary in the input of a shard.
   *
   * @param feedOffsets for each feed of the stage, the next offset in each log
   */
  public record InputPoint(List<long[]> feedOffsets, long cutOffset, long step) {
    /** Returns whether this point includes all input that {@code other} includes. */
    public boolean hasReached(InputPoint other) {
      List<long[]> merged = merge(other).feedOffsets;
      return step >= other.step
          && cutOffset >= other.cutOffset
          && IntStream.range(0, merged.size())
              .allMatch(
                  feed ->
                      Arrays.equals(
                          merged.get(feed),
                          Arrays.copyOf(feedOffsets.get(feed), merged.get(feed).length)));
    }

    @Override
    public String toString() {
      return "offsets %s, cut %d, step %d"
          .formatted(Arrays.deepToString(feedOffsets.toArray()), cutOffset, step);
    }

    /** Returns the earliest point that includes both this one and {@code other}. */
    public InputPoint merge(InputPoint other) {
      return new InputPoint(
          IntStream.range(0, feedOffsets.size())
              .mapToObj(
                  feed ->
                      GroupPosition.getMaxOffsets(
                          feedOffsets.get(feed), other.feedOffsets.get(feed)))
              .toList(),
          Math.max(cutOffset, other.cutOffset),
          Math.max(step, other.step));
    }
  }

  /** Returns the decisions for a shard, the oldest first. */
  public static List<Decision> getDecisions(ClusterMetadata metadata, int stage, int shard) {
    PoisonDecisions stored = metadata.getRecord(getKey(stage, shard), PoisonDecisions.class);
    return stored == null ? List.of() : stored.decisions;
  }

  public static List<PoisonRecord> getInheritedSkips(
      ClusterMetadata metadata, int stage, int shard) {
    PoisonDecisions stored = metadata.getRecord(getKey(stage, shard), PoisonDecisions.class);
    return stored == null ? List.of() : stored.inheritedSkips;
  }

  /**
   * Returns a copy in which each decision has the {@link Decision#stoppedNodes} {@code nodeIds}.
   */
  public PoisonDecisions withStoppedNodes(List<Integer> nodeIds) {
    List<Decision> changed =
        decisions.stream()
            .map(
                each ->
                    new Decision(
                        each.record,
                        nodeIds,
                        each.correction,
                        each.skipPoint,
                        each.isSingleRecord,
                        each.countPoint,
                        each.mayBeCommitted,
                        each.outputEnds))
            .toList();
    return new PoisonDecisions(stage, shard, changed, inheritedSkips);
  }

  /** Returns the records of the active version's shards, including those that were resharded. */
  public static Stream<PoisonDecisions> streamActive(ClusterMetadata metadata) {
    return metadata.getRecords(RecordKey.Kind.POISON_DECISIONS, PoisonDecisions.class).stream()
        .filter(stored -> metadata.getVersions().getActive().stages().contains(stored.stage));
  }

  /**
   * Returns the records whose skip covers all later equal ones, unless they are unordered writes.
   */
  public Stream<PoisonRecord> streamRepeatedSkips() {
    return Stream.concat(
        inheritedSkips.stream(),
        decisions.stream()
            .filter(decision -> decision.correction == null && !decision.isSingleRecord)
            .map(Decision::record));
  }

  /** Returns the bundles whose jars shards of the active version run or are about to run. */
  public static List<String> getCorrectionFingerprints(ClusterMetadata metadata) {
    return streamActive(metadata)
        .flatMap(stored -> stored.decisions.stream())
        .flatMap(decision -> Stream.ofNullable(decision.correction))
        .map(Correction::fingerprint)
        .toList();
  }

  @Override
  public RecordKey getKey() {
    return getKey(stage, shard);
  }

  public static RecordKey getKey(int stage, int shard) {
    return RecordKey.of(RecordKey.Kind.POISON_DECISIONS, stage, shard);
  }
}
