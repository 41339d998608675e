package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.checkpoint.CheckpointPermits;
import io.sealflow.worker.checkpoint.CheckpointServer;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.checkpoint.LogDependencies;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import io.sealflow.worker.shard.ShardScheduler;
import io.sealflow.worker.shard.WorkerDiskSpace;
import java.io.DataOutput;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointerTest {
  private static final List<String> SETTLED_COMPONENTS = List.of("changed");

  private final Simulation simulation = new Simulation(1);
  private final NodeContext node = simulation.addNode(0, NodeRole.WORKER, _ -> {}).getContext();
  private final CheckpointStore store = new CheckpointStore(node.loop(), "shard", node.disk(), 0);
  private final FakeReplica replica = new FakeReplica();
  private Checkpointer checkpointer;

  /** A replica whose state is one spill file. */
  private final class FakeReplica implements Checkpointer.Target {
    final StageEngine engine = new FakeEngine(FakePipeline.SEALED, null, null);
    final CheckpointPermits.Permit permit =
        new CheckpointPermits(new MemoryPool(1 << 30)).createPermit();
    String spillFileName;
    long step;

    void replaceSpillFile(String name) {
      try (DiskFile file = node.disk().openFile(name)) {
        file.write(0, ByteBuffer.allocate(1));
      }
      spillFileName = name;
    }

    @Override
    public Settlement settleState(List<String> components) {
      return () -> true;
    }

    @Override
    public SnapshotWriter writeState(DataOutput output) {
      return new SnapshotWriter() {
        @Override
        public boolean isBlocking() {
          return false;
        }

        @Override
        public boolean proceed() {
          return true;
        }
      };
    }

    @Override
    public Frontier getFrontier() {
      return new Frontier(List.of(), 0, step);
    }

    @Override
    public List<OutputPosition> getOutputPositions() {
      return List.of(OutputPosition.START);
    }

    @Override
    public List<String> getSpillFiles() {
      return List.of(spillFileName);
    }

    @Override
    public StageEngine getEngine() {
      return engine;
    }

    @Override
    public BooleanSupplier createCommitBarrier() {
      return () -> true;
    }

    @Override
    public long getReceivedBytes() {
      return 0;
    }

    @Override
    public CheckpointPermits.Permit getCheckpointPermit() {
      return permit;
    }

    @Override
    public void setAwaitingCheckpoint(boolean isAwaiting) {}
  }

  @BeforeEach
  void installSettledCheckpoint() {
    FakeControlPlane control = new FakeControlPlane();
    control.putRecord(new Deployment(FakePipeline.TOPOLOGY, "fingerprint", 0));
    ClusterMetadata metadata = control.getMetadata();
    Feeds feeds = new FeedClient(node.loop(), node.network(), metadata.createLogLocator(null));
    checkpointer =
        new Checkpointer(
            new ShardContext(
                node,
                metadata,
                feeds,
                null,
                FakePipeline.TOPOLOGY,
                new ShardId(FakePipeline.SEALED, 0),
                ShardContext.Listener.NONE),
            store,
            new CheckpointServer(node, store, new ShardScheduler(node.loop()), true),
            new LogDependencies(
                "worker",
                metadata,
                feeds,
                new FakeWrittenLogs(simulation, metadata).createFactory(node),
                null),
            new WorkerDiskSpace(node.disk(), false, 0, () -> DiskClaim.NONE),
            replica,
            "fingerprint",
            Duration.ofSeconds(5));
    replica.replaceSpillFile("input-of-compaction");
    checkpointer.expediteCheckpoint(SETTLED_COMPONENTS);
    runOnShortDisk();
    assertThat(checkpointer.isCheckpointCurrent(SETTLED_COMPONENTS)).isTrue();
  }

  /** The next version of the pipeline discards a final checkpoint that is not settled. */
  @Test
  void checkpointThatOnlyFreesObsoleteFilesStaysSettled() {
    replica.replaceSpillFile("output-of-compaction");

    runOnShortDisk();

    assertThat(store.getManifest().getFileNames()).contains("output-of-compaction");
    assertThat(store.getManifest().settledComponents()).isEqualTo(SETTLED_COMPONENTS);
  }

  @Test
  void checkpointAfterFurtherInputIsNotSettled() {
    replica.step++;

    runOnShortDisk();

    assertThat(store.getManifest().frontier().step()).isEqualTo(1);
    assertThat(store.getManifest().settledComponents()).isEmpty();
  }

  private void runOnShortDisk() {
    for (int tick = 0; tick < 100; tick++) {
      while (checkpointer.onBoundary() || checkpointer.continueSnapshot()) {
        simulation.runFor(Duration.ofMillis(1));
      }
      simulation.runFor(Duration.ofMillis(150));
      checkpointer.onTick(0, true, false);
    }
  }
}
