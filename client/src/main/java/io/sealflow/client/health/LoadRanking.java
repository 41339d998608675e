package io.sealflow.client.health;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.protocol.control.ActivityRequests.ComponentState;
import io.sealflow.protocol.control.ActivityRequests.ShardActivity;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The delay, CPU and state of each component and each shard, for one of the three replicas. The
 * components of one stage run together, so they share its delay and its CPU.
 *
 * @param hotKeys the most expensive first; empty unless the client is an administrator
 */
public record LoadRanking(List<Entry> components, List<Entry> shards, List<HotKey> hotKeys) {
  public static final LoadRanking EMPTY = new LoadRanking(List.of(), List.of(), List.of());

  /**
   * A key with a large share of a component's latest rows in one shard.
   *
   * @param shardCores what the whole shard takes
   */
  public record HotKey(
      String component, String shard, String key, double share, double shardCores) {}

  /**
   * A component, or a shard.
   *
   * @param delayMillis that of the second fastest replica, which commits the output
   */
  public record Entry(
      String name, String stage, long delayMillis, double cores, long memoryBytes, long diskBytes) {
    Entry addEntry(Entry other) {
      return new Entry(
          name,
          stage,
          Math.max(delayMillis, other.delayMillis),
          cores + other.cores,
          memoryBytes + other.memoryBytes,
          diskBytes + other.diskBytes);
    }
  }

  /** What a ranking is sorted by. */
  public enum Measure {
    DELAY,
    CPU,
    STATE;

    /** Returns an order with the greatest first. Delays that differ by less than 1 s are equal. */
    public Comparator<Entry> getOrder() {
      Comparator<Entry> byCores = Comparator.comparingDouble(Entry::cores);
      Comparator<Entry> byState =
          Comparator.comparingLong(entry -> entry.memoryBytes + entry.diskBytes);
      Comparator<Entry> byDelay = Comparator.comparingLong(entry -> entry.delayMillis / 1000);
      return (switch (this) {
            case DELAY -> byDelay.thenComparing(byCores).thenComparing(byState);
            case CPU -> byCores.thenComparing(byState);
            case STATE -> byState;
          })
          .reversed();
    }
  }

  private record ShardKey(int stage, int shard) {}

  static LoadRanking create(ClusterStatus status, Map<Integer, NodeStatus> answers) {
    Map<ShardKey, List<ShardActivity>> replicas = new HashMap<>();
    Map<ShardKey, Map<String, ComponentState>> states = new HashMap<>();
    for (NodeStatus answer : answers.values()) {
      for (ShardActivity shard : answer.activity().shards()) {
        replicas
            .computeIfAbsent(new ShardKey(shard.stage(), shard.shard()), key -> new ArrayList<>())
            .add(shard);
      }
      for (ComponentState state : answer.activity().states()) {
        states
            .computeIfAbsent(new ShardKey(state.stage(), state.shard()), key -> new HashMap<>())
            .merge(state.component(), state, LoadRanking::selectLarger);
      }
    }
    Map<String, Entry> components = new TreeMap<>();
    List<Entry> shards = new ArrayList<>();
    List<HotKey> hotKeys = new ArrayList<>();
    for (ShardPlacement placement : status.placements()) {
      ShardKey key = new ShardKey(placement.stage(), placement.shard());
      Stage stage = status.requireDeployment().topology().stages().get(placement.stage());
      Entry shard = measureShard(stage, placement.shard(), replicas.getOrDefault(key, List.of()));
      Map<String, ComponentState> shardStates = states.getOrDefault(key, Map.of());
      for (String name : stage.components()) {
        ComponentState state =
            shardStates.getOrDefault(name, new ComponentState(0, 0, name, 0, 0, List.of()));
        state
            .hotKeys()
            .forEach(
                each ->
                    hotKeys.add(
                        new HotKey(name, shard.name, each.key(), each.share(), shard.cores)));
        components.merge(
            name,
            new Entry(
                name,
                stage.name(),
                shard.delayMillis,
                shard.cores,
                state.memoryBytes(),
                state.diskBytes()),
            Entry::addEntry);
      }
      shards.add(
          shard.addEntry(
              new Entry(
                  shard.name,
                  shard.stage,
                  0,
                  0,
                  shardStates.values().stream().mapToLong(ComponentState::memoryBytes).sum(),
                  shardStates.values().stream().mapToLong(ComponentState::diskBytes).sum())));
    }
    hotKeys.sort(Comparator.comparingDouble(key -> -key.share * key.shardCores));
    return new LoadRanking(List.copyOf(components.values()), shards, hotKeys);
  }

  /** Returns the first {@code count} components and shards by {@code measure}. */
  public LoadRanking selectTop(Measure measure, int count) {
    return new LoadRanking(
        components.stream().sorted(measure.getOrder()).limit(count).toList(),
        shards.stream().sorted(measure.getOrder()).limit(count).toList(),
        hotKeys.stream().limit(count).toList());
  }

  private static Entry measureShard(Stage stage, int shard, List<ShardActivity> replicas) {
    long[] delays = replicas.stream().mapToLong(ShardActivity::delayMillis).sorted().toArray();
    return new Entry(
        stage.name() + "/" + shard,
        stage.name(),
        delays.length == 0 ? 0 : delays[Math.min(QUORUM, delays.length) - 1],
        replicas.stream().mapToDouble(ShardActivity::busyShare).average().orElse(0),
        0,
        0);
  }

  private static ComponentState selectLarger(ComponentState first, ComponentState second) {
    return first.memoryBytes() + first.diskBytes() >= second.memoryBytes() + second.diskBytes()
        ? first
        : second;
  }
}
