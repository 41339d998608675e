package io.sealflow.protocol.control;

import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a partition of a source is open, or who agreed to close it.
 *
 * @param closedBefore the time before which steps have closed the partition's keys
 * @param producers the present and former members
 * @param agreement null if the partition is open, or was closed before the retained history of the
 *     producer set
 * @param awaitsJoiners whether a restored source waits for producers that its restore point lacks
 */
public record SealExplanation(
    boolean closed,
    long closedBefore,
    long membershipVersion,
    List<ProducerStatus> producers,
    @Nullable Agreement agreement,
    boolean isSelfSealing,
    @SinceRevision(5) boolean awaitsJoiners) {
  public List<ProducerStatus> getProducers(ProducerRecord.State state) {
    return producers.stream().filter(producer -> producer.state() == state).toList();
  }

  /**
   * One producer.
   *
   * @param sealedBefore the time before which its marks cover the partition's keys
   * @param millisSinceMark since its marks last advanced, as seen by this leader, or {@link #NEVER}
   * @param millisSinceContact since an ingest node last heard from it, or {@link #NEVER}
   * @param isOverdue whether a stall alarm names it for not sealing
   * @param millisSinceRequest since a gateway last accepted a request of it, or since this leader's
   *     term began; null unless a gateway writes its log
   */
  public record ProducerStatus(
      String name,
      ProducerRecord.State state,
      long sealedBefore,
      long millisSinceMark,
      long millisSinceContact,
      boolean isOverdue,
      @SinceRevision(value = 5, isOptional = true) @Nullable Long millisSinceRequest) {
    public static final long NEVER = -1;
  }

  /** The producer set under which a partition closed; empty if an operator sealed it. */
  public record Agreement(long membershipVersion, List<String> producers) {}
}
