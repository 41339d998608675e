package io.sealflow.protocol.control;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.SinceRevision;
import java.time.Duration;
import java.util.List;

/**
 * What a node has measured during one {@link #PERIOD}.
 *
 * @param busyShare the share of time, from 0 to 1, for which its event loop was not waiting
 * @param lacksRequiredCopy whether, at the end of the period, its ingest role or its controller may
 *     lack data that has fewer than three other copies
 */
public record NodeLoad(
    double busyShare,
    Ingest ingest,
    @SinceRevision(value = 5, isOptional = true) boolean lacksRequiredCopy) {
  public static final Duration PERIOD = Duration.ofSeconds(2);

  /**
   * The appends to the node's written logs.
   *
   * @param acknowledgementNanos the mean wait of an acknowledgement for the disk
   * @param isDelayingReaders whether most readers wait for the node's feeds, or have left them
   */
  public record Ingest(
      long acknowledgementNanos, List<LogTraffic> logs, boolean isDelayingReaders) {
    public static final Ingest NONE = new Ingest(0, List.of(), false);

    public Ingest withDelayedReaders(boolean isDelaying) {
      return new Ingest(acknowledgementNanos, logs, isDelaying);
    }
  }

  /** The size of the entries that the writer of {@code log} has sent. */
  public record LogTraffic(LogId log, long byteCount) {}
}
