package io.sealflow.worker.handover;

import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.StageHandover;
import io.sealflow.store.RunFileName;
import io.sealflow.worker.arrival.OutputDifference;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointEndpoint;
import io.sealflow.worker.checkpoint.CheckpointServer;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import java.io.DataInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the checkpoint that an ended shard took at its barrier. It is served to other
 * nodes, and downloaded once if shards of this node need it.
 */
public final class FinalCheckpoint implements CheckpointEndpoint, CheckpointDownload.Listener {
  /** The node whose files are staged is asked for about 0.5 s before another. */
  private static final int STAGED_SOURCE_REQUEST_COUNT = 3;

  /** About 2 s without an offer, after which the checkpoint may be lost on all nodes. */
  private static final int OFFER_TIMEOUT_TICKS = 12;

  /** About 10 s, after which no successor on this node is likely to take the retained state. */
  private static final int MAX_RETENTION_TICKS = 60;

  private final ShardContext context;
  private final CheckpointStore store;
  private final CheckpointServer server;
  private final Runnable onAvailable;
  private final @Nullable Integer stagedSourceNode;
  private @Nullable CheckpointDownload download;
  private RetainedState retained = RetainedState.NONE;
  private int retentionTickCount;
  private int offerWaitTickCount;
  private boolean isLoaded;
  private boolean isRequested;

  /** A download verifies all files. */
  private boolean isDownloaded;

  /** The number of copies that have been discarded, which identifies the present one. */
  private int copyNumber;

  private final AtomicInteger lastCorruptCopy = new AtomicInteger(-1);

  /** Creates the copy; the store of {@code files} may hold any checkpoint of the shard, or none. */
  public FinalCheckpoint(
      ShardContext context,
      ParentCopies.StagedFiles files,
      ShardScheduler scheduler,
      Runnable onAvailable) {
    this.context = context;
    store = files.store();
    stagedSourceNode = files.sourceNode();
    this.onAvailable = onAvailable;
    server = new CheckpointServer(context.node(), store, scheduler, false);
    if (isUsable(store.getManifest())) {
      isLoaded = true;
    } else {
      store.loadManifest(this::onLoaded);
    }
  }

  /**
   * Offers {@code state} to the successors. It must equal the checkpoint that the store had at the
   * start.
   */
  public void offerState(RetainedState state) {
    if (isLoaded && isUsable(store.getManifest())) {
      retained = state;
    } else {
      state.close();
    }
  }

  public long getRetainedBytes() {
    return retained.getHeapBytes();
  }

  /** Returns whether the checkpoint is on this node; starts its download otherwise. */
  public boolean requestCheckpoint() {
    isRequested = true;
    if (isLoaded && download == null && store.getManifest() == null) {
      download = new CheckpointDownload(context.node(), context.id(), store, this);
    }
    return isLoaded && store.getManifest() != null;
  }

  /** Returns whether the download has received nothing for {@link #OFFER_TIMEOUT_TICKS}. */
  boolean isUnavailable() {
    return offerWaitTickCount >= OFFER_TIMEOUT_TICKS;
  }

  /**
   * Returns the slices that verify the state file, and the runs if {@code verifiesRuns}, and then
   * pass on the engine's snapshot.
   */
  SlicedIo openSnapshot(boolean verifiesRuns, Consumer<InheritedState.Snapshot> consumer) {
    int openedCopy = copyNumber;
    Manifest manifest = Objects.requireNonNull(store.getManifest());
    Consumer<String> onCorruption =
        fileName -> {
          RunFileName run = RunFileName.parseName(fileName);
          if (run == null || containsRun(manifest, run)) {
            lastCorruptCopy.accumulateAndGet(openedCopy, Math::max);
          }
        };
    SlicedIo snapshotSlices =
        readSnapshot(
            context,
            store,
            input -> {
              consumer.accept(
                  new InheritedState.Snapshot(input, store.getDirectory(), onCorruption, retained));
              return SlicedIo.DONE;
            });
    return (verifiesRuns && !isDownloaded ? store.verifyRuns(manifest) : SlicedIo.DONE)
        .andThen(() -> snapshotSlices)
        .onCorruption(onCorruption);
  }

  /** A successor links the runs that it inherits under other numbers. */
  private static boolean containsRun(Manifest manifest, RunFileName run) {
    return manifest.getFileNames().stream()
        .map(RunFileName::parseName)
        .anyMatch(name -> name != null && name.contentHash().equals(run.contentHash()));
  }

  /**
   * Deletes this copy if a reader has found it corrupt. Its manifest may have the checksum of a
   * corrupt spill file, so other nodes would copy it. The next download starts at another node.
   */
  void discardCorruptCopy() {
    if (lastCorruptCopy.get() == copyNumber) {
      copyNumber++;
      retained.close();
      server.releaseFiles();
      store.deleteCheckpoint();
    }
  }

  /**
   * Returns the slices that verify the state file of {@code store}, and run {@code reader} on the
   * engine's part.
   */
  static SlicedIo readSnapshot(
      ShardContext context, CheckpointStore store, SlicedIo.ItemPart<DataInputStream> reader) {
    return store.readStateFile(
        Objects.requireNonNull(store.getManifest()).getStateFile(),
        input -> {
          if (context.getStage().mode().hasWrittenOutputs()) {
            for (int _ : context.getStage().outputs()) {
              OutputDifference.skipState(input);
            }
          }
          return reader.start(input);
        });
  }

  public void onTick() {
    server.onTick(false);
    if (++retentionTickCount == MAX_RETENTION_TICKS) {
      retained.close();
    }
    if (download != null) {
      download.onTick();
    }
    offerWaitTickCount = download == null || download.isReceiving() ? 0 : offerWaitTickCount + 1;
  }

  /** Deletes the files, which no shard needs any more. */
  public void delete() {
    retained.close();
    server.releaseFiles();
    store.deleteCheckpoint();
    if (download != null) {
      download.cancel();
    }
  }

  @Override
  public CheckpointServer getServer() {
    return server;
  }

  @Override
  public @Nullable CheckpointDownload getDownload() {
    return download;
  }

  @Override
  public List<Integer> getSourceNodes() {
    return getSourceNodes(
        context,
        copyNumber,
        copyNumber == 0 ? stagedSourceNode : null,
        STAGED_SOURCE_REQUEST_COUNT);
  }

  /**
   * Prefers live nodes, and spreads the readers over them. A live {@code preferredNode} comes
   * first, {@code requestCount} times.
   */
  static List<Integer> getSourceNodes(
      ShardContext context, int copyNumber, @Nullable Integer preferredNode, int requestCount) {
    List<Integer> nodes = new ArrayList<>(context.getPeerNodes());
    Collections.rotate(nodes, context.node().node().id() + copyNumber);
    nodes.sort(
        (first, second) ->
            Boolean.compare(context.metadata().isLive(second), context.metadata().isLive(first)));
    if (preferredNode != null
        && nodes.contains(preferredNode)
        && context.metadata().isLive(preferredNode)) {
      nodes.addAll(0, Collections.nCopies(requestCount, preferredNode));
    }
    return nodes;
  }

  /** A replica that took no part in the switch may hold an earlier or a later checkpoint. */
  @Override
  public boolean isUsable(@Nullable Manifest manifest) {
    if (manifest == null || !manifest.getProgramFingerprint().equals(context.getFingerprint())) {
      return false;
    }
    if (!context.getShards().getLatestShards().contains(context.id().shard())) {
      return manifest.hasNamedSections() && isFinalOfParent(manifest.frontier());
    }
    PipelineVersion version = context.getVersion();
    PipelineVersion next = context.metadata().getVersions().getVersion(version.number() + 1);
    return isPrepared(manifest)
        && new BarrierPosition(next.start(), context.getStage(), context.id().shard())
            .isFinal(manifest.frontier(), version.outputEnds());
  }

  private boolean isFinalOfParent(Frontier frontier) {
    int shard = context.id().shard();
    if (context.getStage().mode().readsOneLog()) {
      GroupPosition input = frontier.feeds().getFirst();
      LogEnd end =
          context
              .metadata()
              .getVersions()
              .getWriters(input.group())
              .findLogEnd(input.group().getLog(shard));
      return end != null && end.offset() == input.getOffset(shard);
    }
    StageHandover handover = StageHandover.findHandover(context.metadata(), context.id().stage());
    return handover != null
        && handover
            .getPosition(context.getShards().getSiblings(shard), shard)
            .matchesPosition(frontier.toPosition());
  }

  private boolean isPrepared(Manifest manifest) {
    Handover handover = context.metadata().getHandover();
    return handover != null
        && (!handover.requiresNamedSections()
            || (manifest.hasNamedSections()
                && manifest
                    .settledComponents()
                    .containsAll(context.findSettledComponents(handover.components()))));
  }

  @Override
  public void onDownloaded(Manifest manifest) {
    isLoaded = false;
    isDownloaded = true;
    download = null;
    store.installStagedFiles(manifest, this::onLoaded);
  }

  private void onLoaded() {
    isLoaded = true;
    if (!isUsable(store.getManifest())) {
      store.deleteCheckpoint();
    }
    if (isRequested) {
      onAvailable.run();
    }
  }
}
