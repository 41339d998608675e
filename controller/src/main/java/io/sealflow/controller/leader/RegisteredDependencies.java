package io.sealflow.controller.leader;

import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogDependency;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The entries on which the disks depend of the nodes that have registered in this term. */
public final class RegisteredDependencies {
  private record Entry(String nodeName, LogDependency dependency) {}

  private static final Comparator<Entry> BY_END_OFFSET =
      Comparator.comparingLong(entry -> entry.dependency().endOffset());

  private final Map<LogId, Map<Integer, Entry>> entriesByLog = new HashMap<>();

  /** Replaces the dependencies of an earlier start of {@code node}. */
  public void setDependencies(NodeSpec node, List<LogDependency> dependencies) {
    entriesByLog.values().forEach(entriesByNode -> entriesByNode.remove(node.id()));
    for (LogDependency dependency : dependencies) {
      entriesByLog
          .computeIfAbsent(dependency.log(), _ -> new TreeMap<>())
          .merge(
              node.id(), new Entry(node.name(), dependency), BinaryOperator.maxBy(BY_END_OFFSET));
    }
  }

  /** Returns the offset below which a recovery must not end {@code log}. */
  public long getEndOffset(LogId log) {
    return findLastEntry(log).map(entry -> entry.dependency().endOffset()).orElse(0L);
  }

  /** Describes a node that depends on entries of {@code log} from {@code offset} on. */
  public Optional<String> describeLoss(LogId log, long offset) {
    return findLastEntry(log)
        .filter(entry -> entry.dependency().endOffset() > offset)
        .map(entry -> entry.dependency().describeLoss(entry.nodeName()));
  }

  private Optional<Entry> findLastEntry(LogId log) {
    return entriesByLog.getOrDefault(log, Map.of()).values().stream().max(BY_END_OFFSET);
  }
}
