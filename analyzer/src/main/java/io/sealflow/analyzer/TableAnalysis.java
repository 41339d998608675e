package io.sealflow.analyzer;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How the table of a sink with a key finds the last record of each key.
 *
 * @param timeField the finest required field that every timed term of the sink closes, or null
 * @param logComponent the component whose computed log holds each key. Null if there is none, or
 *     under SEALED_TIME if its order cannot break ties
 */
public record TableAnalysis(
    String sink,
    List<String> key,
    LastRecord lastRecord,
    @Nullable String timeField,
    @Nullable String logComponent) {
  /** What makes a record the last of its key. */
  public enum LastRecord {
    /** The order of the one computed log that holds the key. */
    LOG_ORDER,
    /**
     * The greatest sealed time, and then the order of the log of {@code logComponent}, or without
     * one the greatest fields in schema order.
     */
    SEALED_TIME,
    /** The order that a sequencer gives the sink's records. */
    ORDER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns the coordination that the table adds to that of the components. */
  public Coordination getCoordination() {
    return lastRecord == LastRecord.ORDER ? Coordination.ORDER : Coordination.NONE;
  }
}
