package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.PackedPositions;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A named consumer's committed cursor.
 *
 * @param revision rises with each commit of one consumer; a commit that does not raise it has no
 *     effect
 * @param positions the logs are retained from there; see {@link #createOffsetLookup} for the others
 * @param consumerState opaque to the controllers
 * @param committerId the random id of the consumer that committed last, or of the creation
 * @param owner the credential that has created it. Null for one of an earlier release until its
 *     next commit. The controllers ignore the value in a request.
 * @param firstUnreadOutput the sink's outputs below it belong to ended versions that the cursor has
 *     passed. The controllers ignore the value in a request.
 */
public record SinkSubscription(
    int sink,
    String name,
    long revision,
    List<LogPosition> positions,
    byte[] consumerState,
    @SinceRevision(3) long committerId,
    @SinceRevision(4) @Nullable Principal owner,
    @SinceRevision(5) int firstUnreadOutput)
    implements MetadataRecord {
  public SinkSubscription {
    positions = PackedPositions.copyOf(positions);
  }

  public SinkSubscription(
      int sink,
      String name,
      long revision,
      List<LogPosition> positions,
      byte[] consumerState,
      long committerId) {
    this(sink, name, revision, positions, consumerState, committerId, null, 0);
  }

  /** Identifies one state of a subscription, also across its deletion. */
  public record CommitId(long committerId, long revision) {}

  @Override
  public RecordKey getKey() {
    return RecordKey.ofSubscription(sink, name);
  }

  public SinkSubscription withOwner(Principal newOwner) {
    return new SinkSubscription(
        sink, name, revision, positions, consumerState, committerId, newOwner, firstUnreadOutput);
  }

  public SinkSubscription withName(String newName) {
    return new SinkSubscription(
        sink, newName, revision, positions, consumerState, committerId, owner, firstUnreadOutput);
  }

  /** Returns this subscription without the positions of the outputs below {@code output}. */
  public SinkSubscription withFirstUnreadOutput(int output) {
    List<LogPosition> remaining =
        positions.stream().filter(position -> position.log().group().index() >= output).toList();
    return new SinkSubscription(
        sink, name, revision, remaining, consumerState, committerId, owner, output);
  }

  /**
   * Returns the offset from which this subscription retains each log of its sink: {@link
   * Long#MAX_VALUE} below {@link #firstUnreadOutput}, and 0 for any other log without a position.
   */
  public ToLongFunction<LogId> createOffsetLookup() {
    Map<LogId, Long> offsets =
        positions.stream().collect(Collectors.toMap(LogPosition::log, LogPosition::offset));
    return log ->
        log.group().index() < firstUnreadOutput ? Long.MAX_VALUE : offsets.getOrDefault(log, 0L);
  }

  /** Credentials of one role and name share their subscriptions, so that one can be replaced. */
  public boolean canBeManagedBy(Principal principal) {
    if (owner == null) {
      return !principal.isLimitedToSinks();
    }
    return principal.hasRole(Principal.Role.ADMIN) || isOwnedBy(principal);
  }

  public boolean isOwnedBy(Principal principal) {
    return owner != null
        && owner.role() == principal.role()
        && owner.name().equals(principal.name());
  }

  /**
   * Returns whether a sink without a retention deletes records because of this subscription. A
   * consumer that is limited to sinks must not expire the cursors of readers without one.
   */
  public boolean enablesDeletion() {
    return owner == null || !owner.isLimitedToSinks();
  }

  public CommitId getCommitId() {
    return new CommitId(committerId, revision);
  }
}
