package io.sealflow.worker.lookup;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.lookup.LookupMessages;
import io.sealflow.protocol.lookup.LookupMessages.Lookup;
import io.sealflow.protocol.lookup.LookupMessages.LookupRefusal;
import io.sealflow.protocol.lookup.LookupMessages.Reason;
import io.sealflow.protocol.lookup.TableCodec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.worker.shard.ShardId;
import io.sealflow.worker.shard.ShardScheduler;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes lookups and timers to the running replicas of tables on this node. */
public final class LookupServer {
  /** The period of the queries of the logs' ends, and the precision of the end of a wait. */
  static final Duration TICK = Duration.ofMillis(160);

  private final ShardScheduler scheduler;
  private final Function<ShardId, @Nullable TableReplica> tables;

  /**
   * Starts the server.
   *
   * @param shards a live view of the shards on this node
   * @param tables returns null unless a shard is a running replica of a table
   */
  public LookupServer(
      NodeContext node,
      ClusterMetadata metadata,
      ShardScheduler scheduler,
      Set<ShardId> shards,
      Function<ShardId, @Nullable TableReplica> tables) {
    this.tables = tables;
    this.scheduler = scheduler;
    node.network().setHandler(Lookup.class, this::onLookup);
    node.loop()
        .scheduleRepeating(TICK, () -> shards.forEach(id -> visitTable(id, TableReplica::onTick)));
    metadata.addListener(
        _ -> shards.forEach(id -> visitTable(id, TableReplica::answerWaitingLookups)));
  }

  private void onLookup(Peer client, Lookup lookup) {
    scheduler.recordRequest();
    TableReplica table = tables.apply(new ShardId(lookup.stage(), lookup.shard()));
    if (!client.getPrincipal().canReadSink(lookup.sink())) {
      client.send(new LookupRefusal(lookup.requestId(), Reason.PERMISSION_DENIED));
    } else if (lookup.keys().size() > LookupMessages.MAX_KEY_COUNT
        || !lookup.keys().stream().allMatch(TableCodec::hasHash)) {
      client.send(new LookupRefusal(lookup.requestId(), Reason.INVALID_KEY));
    } else if (table == null) {
      client.send(new LookupRefusal(lookup.requestId(), Reason.NOT_RUNNING));
    } else {
      table.onLookup(client, lookup);
    }
  }

  private void visitTable(ShardId id, Consumer<TableReplica> visitor) {
    TableReplica table = tables.apply(id);
    if (table != null) {
      visitor.accept(table);
    }
  }
}
