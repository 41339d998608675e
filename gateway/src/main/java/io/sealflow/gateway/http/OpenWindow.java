package io.sealflow.gateway.http;

import static io.sealflow.gateway.http.ProducerEndpoints.formatSealedTime;

import io.sealflow.model.SealTerm;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.control.SealExplanation.ProducerStatus;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealMap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The oldest window of a component that one source leaves open for some key.
 *
 * @param field null if the source's seal has no time field
 * @param start null if {@code field} is, or if nothing has closed
 * @param requiredSeal the time that every member must seal; null if nothing has closed
 * @param awaited the members that have sealed least; if none is behind, the expired producers
 */
record OpenWindow(
    String component,
    String source,
    @Nullable String field,
    @Nullable String start,
    @Nullable String requiredSeal,
    int memberCount,
    int awaitedCount,
    List<AwaitedProducer> awaited) {
  private static final int MAX_LISTED_PRODUCERS = 5;

  /**
   * A producer that has not sealed the window.
   *
   * @param millisSinceContact -1 for a producer that has not connected. A gateway keeps up the
   *     contact for its HTTP producers
   * @param millisSinceRequest -1 unless it is an HTTP producer
   * @param millisSinceSeal -1 for a producer that has not sealed
   * @param stoppedSealing whether a stall alarm names it
   */
  record AwaitedProducer(
      String name,
      boolean expired,
      String sealedBefore,
      long millisSinceContact,
      long millisSinceRequest,
      long millisSinceSeal,
      boolean stoppedSealing) {}

  static OpenWindow create(String component, SealTerm term, SealExplanation source) {
    long closedBefore = source.closedBefore();
    long required = term.isTimed() ? term.getNextRequiredTime(closedBefore) : SealMap.CLOSED;
    SealTerm.TimeField field = term.isTimed() ? term.timeFields().getFirst() : null;
    List<ProducerStatus> members = source.getProducers(ProducerRecord.State.MEMBER);
    List<ProducerStatus> behind =
        members.stream().filter(member -> member.sealedBefore() < required).toList();
    List<ProducerStatus> awaited =
        behind.isEmpty() && !source.isSelfSealing()
            ? source.getProducers(ProducerRecord.State.EXPIRED)
            : behind;
    return new OpenWindow(
        component,
        term.source(),
        field == null ? null : field.name(),
        field == null || closedBefore == SealMap.OPEN
            ? null
            : formatSealedTime(field.closing().apply(closedBefore)),
        required == SealMap.OPEN + 1 ? null : formatSealedTime(required),
        members.size(),
        awaited.size(),
        awaited.stream()
            .sorted(Comparator.comparingLong(ProducerStatus::sealedBefore))
            .limit(MAX_LISTED_PRODUCERS)
            .map(OpenWindow::describeProducer)
            .toList());
  }

  private static AwaitedProducer describeProducer(ProducerStatus producer) {
    return new AwaitedProducer(
        producer.name(),
        producer.state() == ProducerRecord.State.EXPIRED,
        formatSealedTime(producer.sealedBefore()),
        producer.millisSinceContact(),
        Objects.requireNonNullElse(producer.millisSinceRequest(), ProducerStatus.NEVER),
        producer.millisSinceMark(),
        producer.isOverdue());
  }
}
