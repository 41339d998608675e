package io.sealflow.gateway.http;

import static io.sealflow.gateway.http.ProducerEndpoints.formatSealedTime;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.model.SealTerm;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.control.SealExplanation.ProducerStatus;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/status}. */
record LiveStatus(List<Node> nodes, List<String> alarms, List<OpenWindow> openWindows) {
  private static final int MAX_LISTED_PRODUCERS = 5;

  record Node(String name, boolean live) {}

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
      List<AwaitedProducer> awaited) {}

  /** {@code millisSinceContact} is -1 for a producer that has not connected. */
  record AwaitedProducer(
      String name, boolean expired, String sealedBefore, long millisSinceContact) {}

  static LiveStatus create(
      ClusterStatus cluster, Analysis analysis, Map<String, SealExplanation> sources) {
    List<Node> nodes = new ArrayList<>();
    cluster
        .nodes()
        .forEach(node -> nodes.add(new Node(node.record().spec().name(), node.record().live())));
    cluster.missingNodes().forEach(name -> nodes.add(new Node(name, false)));
    List<OpenWindow> windows = new ArrayList<>();
    for (ComponentAnalysis component : analysis.components().values()) {
      for (SealTerm term : component.getAwaitedTerms()) {
        SealExplanation source = Objects.requireNonNull(sources.get(term.source()));
        if (!source.closed()) {
          windows.add(describeWindow(component.getName(), term, source));
        }
      }
    }
    return new LiveStatus(
        nodes,
        cluster.alarms().stream().map(ClusterStatus.Alarm::message).distinct().toList(),
        windows.stream().distinct().toList());
  }

  private static OpenWindow describeWindow(
      String component, SealTerm term, SealExplanation source) {
    long closedBefore = source.closedBefore();
    long required = term.isTimed() ? term.getNextRequiredTime(closedBefore) : SealMap.CLOSED;
    SealTerm.TimeField field = term.isTimed() ? term.timeFields().getFirst() : null;
    List<ProducerStatus> members = source.getProducers(ProducerRecord.State.MEMBER);
    List<ProducerStatus> behind =
        members.stream().filter(member -> member.sealedBefore() < required).toList();
    List<ProducerStatus> awaited =
        behind.isEmpty() ? source.getProducers(ProducerRecord.State.EXPIRED) : behind;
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
            .map(LiveStatus::describeProducer)
            .toList());
  }

  private static AwaitedProducer describeProducer(ProducerStatus producer) {
    return new AwaitedProducer(
        producer.name(),
        producer.state() == ProducerRecord.State.EXPIRED,
        formatSealedTime(producer.sealedBefore()),
        producer.millisSinceContact());
  }
}
