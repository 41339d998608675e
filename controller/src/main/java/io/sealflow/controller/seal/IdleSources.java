package io.sealflow.controller.seal;

import static io.sealflow.protocol.control.StallRequests.STALL_TIME;

import io.sealflow.protocol.control.StallRequests.Stall;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a source whose closed time stands still while that of another source of the same stage
 * advances. None of its producers is behind the others, so it has no stall of its own.
 */
final class IdleSources {
  /**
   * The state of one pair of sources.
   *
   * @param otherTime the other source's closed time when this one's last changed
   * @param dueNanos since when the other source's advance has called for a seal
   */
  private record Observation(long closedTime, long otherTime, @Nullable Long dueNanos) {
    boolean isOverdue(long nowNanos, long allowedMillis) {
      return dueNanos != null
          && TimeUnit.NANOSECONDS.toMillis(nowNanos - dueNanos) - STALL_TIME.toMillis()
              >= allowedMillis;
    }
  }

  private record SourcePair(int source, int other) {}

  private final ClusterMetadata metadata;
  private Map<SourcePair, Observation> observations = Map.of();

  IdleSources(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void checkSources(long nowNanos) {
    if (metadata.getDeployment() == null) {
      return;
    }
    Map<SourcePair, Observation> current = new HashMap<>();
    PipelineVersions versions = metadata.getVersions();
    IdRange stages = versions.getActive().stages();
    for (int stage = stages.start(); stage < stages.end(); stage++) {
      List<Integer> sources =
          versions.topology().stages().get(stage).stepSources().stream()
              .filter(source -> getSeal(source).isTimed())
              .toList();
      for (int source : sources) {
        for (int other : sources) {
          current.computeIfAbsent(new SourcePair(source, other), pair -> observe(pair, nowNanos));
        }
      }
    }
    observations = current;
  }

  Optional<Stall> findStall(SourceProgress source, long nowNanos) {
    long allowedMillis =
        source.getMembers().stream()
            .mapToLong(member -> source.getGroups().getSealPeriodMillis(member.record))
            .max()
            .orElse(0);
    return observations.entrySet().stream()
        .filter(entry -> entry.getKey().source() == source.getIndex())
        .filter(entry -> entry.getValue().isOverdue(nowNanos, allowedMillis))
        .map(entry -> entry.getKey().other())
        .min(Integer::compare)
        .map(other -> describeStall(source.getSource().name(), getSource(other).name()));
  }

  /** A constant distance between the sources is no stall, so only the other's advance counts. */
  private Observation observe(SourcePair pair, long nowNanos) {
    long closedTime = getClosedTime(pair.source());
    long otherTime = getClosedTime(pair.other());
    Observation last = observations.get(pair);
    if (last == null || last.closedTime() != closedTime || last.otherTime() == SealMap.OPEN) {
      return new Observation(closedTime, otherTime, null);
    }
    if (last.dueNanos() != null || otherTime <= Math.max(closedTime, last.otherTime())) {
      return last;
    }
    boolean isDue =
        closedTime == SealMap.OPEN
            || isReleased(
                pair.source(), closedTime, otherTime - Math.max(0, last.otherTime() - closedTime));
    return isDue && otherTime != SealMap.CLOSED
        ? new Observation(closedTime, last.otherTime(), nowNanos)
        : last;
  }

  private boolean isReleased(int source, long closedTime, long expectedTime) {
    SealSpec seal = getSeal(source);
    return seal.mayReleaseOutput(
        SealMap.ofAllKeys(closedTime), seal.roundDown(SealMap.ofAllKeys(expectedTime)));
  }

  private SealSpec getSeal(int source) {
    return Objects.requireNonNull(getSource(source).seal());
  }

  private long getClosedTime(int source) {
    return metadata.getClosure(source).region().getMinTime();
  }

  private Source getSource(int source) {
    return metadata.getVersions().topology().sources().get(source);
  }

  private static Stall describeStall(String name, String otherName) {
    return new Stall(
        name,
        "Output that combines the sources '%s' and '%s' waits, because the seals of '%1$s' stand still."
            .formatted(name, otherName),
        "Let its producers seal while they have no events, or declare their 'seal_period' if they seal rarely.");
  }
}
