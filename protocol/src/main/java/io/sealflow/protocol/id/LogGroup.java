package io.sealflow.protocol.id;

/**
 * The logs of one source (one for each producer), of one output (one for each shard), or of one
 * ordered stage's cuts (a single log).
 *
 * @param index the index of the source, output or stage in the topology
 */
public record LogGroup(Kind kind, int index) {
  /** The contents of the logs. */
  public enum Kind {
    SOURCE,
    OUTPUT,
    CUTS
  }

  public LogId getLog(int logIndex) {
    return new LogId(this, logIndex);
  }
}
