package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.worker.checkpoint.CheckpointStore;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The failed callbacks of one replica. The file is not synced, since a replay finds them again. */
public final class FailureFile {
  private static final String NAME = CheckpointStore.REPLICA_PREFIX + "failures";

  /** An unordered write that has failed, by its {@link EqualRecordCounts#getNextIndex index}. */
  public record FailedWrite(PoisonRecord record, long index) {
    static FailedWrite of(Callback callback) {
      return new FailedWrite(callback.record(), callback.counts().getNextIndex());
    }
  }

  /**
   * The stored form.
   *
   * @param failure the one that stops the replica
   * @param otherRecords those that have failed during the {@link OutputVerification} of that one
   * @param recoveredIncarnation the latest start of the node that has completed its {@link
   *     VoteRecovery} and has known {@code failure}, or 0
   * @param failedWrites those that equal a skipped record
   * @param followedDecisionCount the number of decisions with which all stored output agrees while
   *     the replica has no checkpoint
   */
  public record Contents(
      @Nullable Failure failure,
      List<PoisonRecord> otherRecords,
      long recoveredIncarnation,
      List<FailedWrite> failedWrites,
      @SinceRevision(value = 5, isOptional = true) int followedDecisionCount) {
    static final Contents EMPTY = new Contents(null, List.of(), 0, List.of(), 0);
  }

  private final CheckpointStore store;
  private Contents contents = Contents.EMPTY;

  FailureFile(CheckpointStore store) {
    this.store = store;
  }

  void loadContents() {
    contents =
        Objects.requireNonNullElse(store.readReplicaFile(NAME, Contents.class), Contents.EMPTY);
  }

  Contents getContents() {
    return contents;
  }

  void setFailure(@Nullable Failure failure) {
    writeContents(
        new Contents(failure, List.of(), 0, contents.failedWrites, contents.followedDecisionCount));
  }

  void setRecoveredIncarnation(long incarnation) {
    if (contents.failure != null && contents.recoveredIncarnation != incarnation) {
      writeContents(
          new Contents(
              contents.failure,
              contents.otherRecords,
              incarnation,
              contents.failedWrites,
              contents.followedDecisionCount));
    }
  }

  void addOtherRecord(PoisonRecord record) {
    writeContents(
        new Contents(
            contents.failure,
            appendElement(contents.otherRecords, record),
            contents.recoveredIncarnation,
            contents.failedWrites,
            contents.followedDecisionCount));
  }

  /** Returns false if {@code write} was known to fail. */
  boolean addFailedWrite(FailedWrite write) {
    if (contents.failedWrites.contains(write)) {
      return false;
    }
    writeContents(
        new Contents(
            contents.failure,
            contents.otherRecords,
            contents.recoveredIncarnation,
            appendElement(contents.failedWrites, write),
            contents.followedDecisionCount));
    return true;
  }

  void setFollowedDecisionCount(int count) {
    if (contents.followedDecisionCount != count) {
      writeContents(
          new Contents(
              contents.failure,
              contents.otherRecords,
              contents.recoveredIncarnation,
              contents.failedWrites,
              count));
    }
  }

  void clearContents() {
    if (!contents.equals(Contents.EMPTY)) {
      writeContents(Contents.EMPTY);
    }
  }

  private void writeContents(Contents changed) {
    contents = changed;
    store.writeReplicaFile(NAME, Contents.class, changed);
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
