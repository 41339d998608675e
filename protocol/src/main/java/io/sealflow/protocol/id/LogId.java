package io.sealflow.protocol.id;

import java.util.Comparator;

/**
 * A replicated log. Offsets count entries from 0.
 *
 * @param index the producer index or shard; dense, from 0
 */
public record LogId(LogGroup group, int index) implements Comparable<LogId> {
  private static final Comparator<LogId> ORDER =
      Comparator.comparing((LogId log) -> log.group.kind())
          .thenComparingInt(log -> log.group.index())
          .thenComparingInt(LogId::index);

  @Override
  public int compareTo(LogId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogId log
        && index == log.index
        && group.index() == log.group.index()
        && group.kind() == log.group.kind();
  }

  /** Unlike the default, which includes an enum's identity hash, this is the same in every run. */
  @Override
  public int hashCode() {
    return (group.kind().ordinal() * 1021 + group.index()) * 8191 + index;
  }

  @Override
  public String toString() {
    return group.kind() + "-" + group.index() + "-" + index;
  }
}
