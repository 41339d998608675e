package io.sealflow.controller.shard;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.ShardStatus.ComputedPrefix;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares the committed output of a shard with what its stopped replicas have computed. Any two
 * replicas have computed all of it between them, unless one has lost its disk or is new.
 */
final class CommittedOutputCheck {
  private CommittedOutputCheck() {}

  /**
   * Returns whether one of {@code stopped} has computed each row that is known to be committed.
   *
   * @param statuses the last statuses of all replicas, including {@code stopped}
   */
  static boolean isOutputComputed(List<ShardStatus> stopped, List<ShardStatus> statuses) {
    return IntStream.range(0, stopped.getFirst().outputs().size())
        .allMatch(index -> isLogComputed(index, stopped, statuses));
  }

  private static boolean isLogComputed(
      int index, List<ShardStatus> stopped, List<ShardStatus> statuses) {
    List<ComputedPrefix> prefixes =
        stopped.stream()
            .filter(status -> index < status.computedPrefixes().size())
            .map(status -> status.computedPrefixes().get(index))
            .toList();
    long committedOffset =
        LongStream.concat(
                statuses.stream().mapToLong(status -> status.outputs().get(index).offset()),
                prefixes.stream().mapToLong(ComputedPrefix::committedOffset))
            .max()
            .orElse(0);
    return committedOffset == 0
        || prefixes.stream()
            .filter(prefix -> prefix.endOffset() >= committedOffset)
            .map(
                prefix ->
                    LongStream.of(prefix.missingRowHashes()).boxed().collect(Collectors.toSet()))
            .reduce(CommittedOutputCheck::intersectHashes)
            .filter(Set::isEmpty)
            .isPresent();
  }

  private static Set<Long> intersectHashes(Set<Long> first, Set<Long> second) {
    Set<Long> common = new HashSet<>(first);
    common.retainAll(second);
    return common;
  }
}
