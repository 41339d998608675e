package io.sealflow.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * Rows that a stage receives, through one feed for each origin. The comments give the columns.
 *
 * <p>Several feeds of one shuffle have the same layout, so the engine need not tell them apart.
 */
public sealed interface Shuffle {
  /** The input {@code input} of the stage's task {@code task}. */
  record Port(int task, int input) {}

  /** Returns the inputs that receive the rows. The first one reads all of them. */
  default List<Port> getPorts() {
    return switch (this) {
      case Records records -> records.ports();
      case Partials partials -> partials.records().ports();
      case SinkRecords _, Errors _ -> List.of();
    };
  }

  /**
   * Rows of {@code stream} for {@code ports}, which read it or filters of it. Columns: {@code
   * fields}, then, if there are {@code subsets}, a mask whose bit i tells whether the row is in
   * subset i.
   *
   * @param shardFields the fields whose hash selects the shard
   * @param isBroadcast whether every shard gets every row instead
   */
  record Records(
      String stream,
      List<String> fields,
      List<String> subsets,
      List<String> shardFields,
      List<Port> ports,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isBroadcast)
      implements Shuffle {}

  /**
   * The input of a commutative aggregate. A batch has either the columns of {@code records}, or a
   * different number of columns with partial results: the gate, then state, then perhaps padding.
   */
  record Partials(Records records) implements Shuffle {
    public int getTask() {
      return records.ports().getFirst().task();
    }
  }

  /** Rows of the sink {@code stream} that come from a source; copied to {@code output}. */
  record SinkRecords(String stream, int output) implements Shuffle {}

  /** Failures of the inline components that read a source; copied to {@code output}. */
  record Errors(int output) implements Shuffle {}
}
