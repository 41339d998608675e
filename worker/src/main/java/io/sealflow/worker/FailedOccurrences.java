package io.sealflow.worker;

import io.sealflow.protocol.engine.RecordOccurrence;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.checkpoint.CheckpointStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The occurrences of equal unordered writes on which one replica has failed: one for each skip of a
 * record, and one for its stop. The replica has received that many equal records, so a replay in
 * any order reaches each occurrence, provided that all runs since have counted them.
 */
final class FailedOccurrences {
  private static final RecordCodec<Contents> CODEC = RecordCodec.of(Contents.class);

  /** The stored form. */
  public record Contents(List<RecordOccurrence> occurrences) {}

  private final CheckpointStore store;
  private final List<RecordOccurrence> occurrences = new ArrayList<>();

  FailedOccurrences(CheckpointStore store) {
    this.store = store;
  }

  void loadOccurrences() {
    occurrences.clear();
    byte[] bytes = store.readOccurrences();
    if (bytes != null) {
      occurrences.addAll(CODEC.decode(bytes).occurrences);
    }
  }

  List<RecordOccurrence> getOccurrences() {
    return List.copyOf(occurrences);
  }

  /**
   * Stores {@code failed}. If the previous skip had no occurrence, it took the first equal record,
   * which may be processable. A replay then applies that skip to {@code failed} instead.
   */
  void addOccurrence(RecordOccurrence failed) {
    int previous = failed.skipCount() - 1;
    occurrences.removeIf(createMatcher(failed.record(), failed.skipCount()));
    occurrences.add(failed);
    if (previous >= 0 && occurrences.stream().noneMatch(createMatcher(failed.record(), previous))) {
      occurrences.add(new RecordOccurrence(failed.record(), previous, failed.callbackCount() + 1));
    }
    storeOccurrences();
  }

  void removeOccurrences(Predicate<RecordOccurrence> isObsolete) {
    if (occurrences.removeIf(isObsolete)) {
      storeOccurrences();
    }
  }

  private static Predicate<RecordOccurrence> createMatcher(PoisonRecord record, int skipCount) {
    return each -> each.record().equals(record) && each.skipCount() == skipCount;
  }

  private void storeOccurrences() {
    if (occurrences.isEmpty()) {
      store.deleteOccurrences();
    } else {
      store.writeOccurrences(CODEC.encode(new Contents(occurrences)));
    }
  }
}
