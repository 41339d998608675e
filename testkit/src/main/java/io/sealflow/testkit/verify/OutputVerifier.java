package io.sealflow.testkit.verify;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadKind;
import java.util.List;

/** Compares the sinks of a workload with what the saved events must produce. */
public interface OutputVerifier {
  /** Returns a verifier of the merchants in {@code keys}; only {@code main} can be divided. */
  static OutputVerifier create(Workload workload, Slice keys) {
    WorkloadKind kind = workload.getSettings().kind();
    if (kind != WorkloadKind.MAIN && !keys.equals(Slice.ALL)) {
      throw new IllegalArgumentException(
          "the workload "
              + kind
              + " has sinks that span all keys, so its slice must be 0/1 and not "
              + keys);
    }
    return switch (kind) {
      case MAIN -> new MainVerifier(workload, keys);
      case HISTORY -> new CardHistoryVerifier(workload);
      case PIVARA, REALTIME -> new PivaraVerifier(workload);
      case SEQUENCE -> new SequenceVerifier(workload);
      case VELOCITY -> new VelocityVerifier(workload);
    };
  }

  /** Adds delivered records, in the order of each log. */
  void addRows(String sink, Batch rows);

  /** Returns a description of each difference; empty if every output is right. */
  List<String> findViolations(SavedEvents saved);
}
