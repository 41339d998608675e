package io.sealflow.engine.snapshot;

import io.sealflow.operators.state.NamedTable;
import io.sealflow.plan.StagePlan;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.seal.SealMap;
import java.io.DataInput;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Reads the snapshots of earlier releases, into an engine of the plan that wrote them. */
public interface OlderSnapshots {
  /** Refuses every snapshot. */
  OlderSnapshots NONE =
      (version, _, _) -> {
        throw SnapshotFormat.createVersionException(version);
      };

  /** A new engine. Its sources must be set first, and all its state before any rows. */
  interface Target extends SnapshotFormat.SectionReader {
    StagePlan getPlan();

    List<NamedTable> getTables(int task);

    boolean isSpeculative(int task);

    void setClosedSources(Map<String, SealMap> closedSources);
  }

  /** Starts to restore what follows the {@code version} in {@code input}. */
  SlicedIo readSnapshot(int version, DataInput input, Target target) throws IOException;
}
