package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Places one component, given the seal terms of its inputs. The first rule that applies decides:
 *
 * <ol>
 *   <li>{@code force_order}: order.
 *   <li>No order-sensitive path: none.
 *   <li>The gate covers every writer, and prefix release is not requested: seal, by partition.
 *       Every writer counts: with sealed events and unsealed exemptions, only one replica may have
 *       the exemption when the hour closes. A reader's seal does not protect the state it reads.
 *   <li>{@code order_by} starts with a sealed time of all inputs: seal, by prefix. Readers count,
 *       because a late read would see writes that follow it. A reference stream delays the first
 *       release until its end. A {@code latest} join has a default order, and so has each component
 *       of {@link EventTimeRule}.
 *   <li>Otherwise: order.
 * </ol>
 *
 * <p>A sliding aggregate and an interval join wait for the terms of {@link TimeRangeRule} instead.
 */
final class PlacementRule {
  /**
   * The decision. See {@link ComponentAnalysis} for the terms.
   *
   * @param needsOrder whether the component is placed ORDER even without {@code force_order}
   */
  record Placement(
      Coordination coordination,
      @Nullable Release release,
      boolean needsOrder,
      List<SealTerm> partitionTerms,
      List<SealTerm> prefixTerms,
      List<SortKey> orderBy) {}

  private final Component component;
  private final RuleVersion rules;
  private final Signature signature;
  private final Function<String, List<SealTerm>> streamTerms;
  private final List<String> gate;

  PlacementRule(
      Component component, Function<String, List<SealTerm>> streamTerms, RuleVersion rules) {
    this.component = component;
    this.rules = rules;
    this.signature = component.signature();
    this.streamTerms = streamTerms;
    this.gate = signature.getEffectiveGate();
  }

  Placement placeComponent(boolean confluent) {
    TimeRangeRule timeRanges = new TimeRangeRule(component, streamTerms, rules);
    JoinInterval interval = component.interval();
    List<SealTerm> matchTerms = interval == null ? List.of() : timeRanges.getMatchTerms(interval);
    if (interval != null && !matchTerms.isEmpty() && !confluent && !signature.forceOrder()) {
      return new Placement(
          Coordination.SEAL,
          Release.PREFIX,
          false,
          List.of(),
          timeRanges.getLeftWaitTerms(interval),
          List.of(new SortKey(interval.leftField(), false)));
    }
    SlidingWindow sliding = component.sliding();
    return placeByRules(
        confluent,
        sliding == null
            ? restrictTerms(signature.getWriters(), gate)
            : timeRanges.getPaneTerms(sliding));
  }

  private Placement placeByRules(boolean confluent, List<SealTerm> partitionTerms) {
    List<SortKey> orderBy = signature.orderBy();
    List<SortKey> prefixOrder = getPrefixOrder();
    List<SealTerm> prefixTerms =
        getPrefixTerms(prefixOrder, partitionTerms.isEmpty() || canFinishReferenceWrites());
    boolean byPartition = signature.release() != Release.PREFIX && !partitionTerms.isEmpty();
    boolean needsOrder = !confluent && !byPartition && prefixTerms.isEmpty();
    if (signature.forceOrder() || needsOrder) {
      return new Placement(
          Coordination.ORDER, null, needsOrder, partitionTerms, List.of(), orderBy);
    }
    if (confluent) {
      return new Placement(Coordination.NONE, null, false, partitionTerms, List.of(), orderBy);
    }
    if (byPartition) {
      return new Placement(
          Coordination.SEAL,
          Release.PARTITION,
          false,
          partitionTerms,
          List.of(),
          orderBy.isEmpty() ? getDefaultOrder() : orderBy);
    }
    return new Placement(
        Coordination.SEAL,
        Release.PREFIX,
        false,
        holdBackPartitions(partitionTerms, prefixTerms),
        prefixTerms,
        prefixOrder);
  }

  private List<SortKey> getPrefixOrder() {
    if (LatestJoinRule.needsDefaultOrder(component, streamTerms, rules)) {
      return LatestJoinRule.findDefaultOrder(signature, streamTerms);
    }
    return component.findEventTimeKey() != null && signature.orderBy().isEmpty()
        ? EventTimeRule.findDefaultOrder(signature, streamTerms, rules)
        : signature.orderBy();
  }

  /** Returns {@link ComponentAnalysis#readerTerms}. */
  Map<String, List<SealTerm>> getReaderTerms(Placement placement) {
    if (placement.release() != Release.PARTITION
        || restrictTerms(signature.inputs(), gate).isEmpty()) {
      return Map.of();
    }
    return signature.inputs().stream()
        .filter(input -> !signature.getWriters().contains(input))
        .collect(
            Collectors.toUnmodifiableMap(
                Signature.Input::name, input -> streamTerms.apply(input.stream())));
  }

  /** A sliding aggregate applies its panes one after the other. */
  private List<SortKey> getDefaultOrder() {
    SlidingWindow sliding = component.sliding();
    return sliding == null
        ? CanonicalOrderRule.getDefaultOrder(signature, streamTerms, rules)
        : List.of(new SortKey(sliding.timeField(), false));
  }

  /**
   * Returns the terms of release by prefix, or none if that is impossible.
   *
   * @param allowsReferenceStreams whether a term may close only at the end of its source
   */
  private List<SealTerm> getPrefixTerms(List<SortKey> orderBy, boolean allowsReferenceStreams) {
    if (orderBy.isEmpty() || orderBy.getFirst().descending()) {
      return List.of();
    }
    String field = orderBy.getFirst().field();
    List<SealTerm> terms =
        signature.inputs().stream()
            .flatMap(input -> streamTerms.apply(input.stream()).stream())
            .toList();
    boolean mayAwaitEnd =
        rules != RuleVersion.V1
            && allowsReferenceStreams
            && SealTerms.canAwaitEndOfStream(signature, terms, field);
    if (!terms.stream().allMatch(term -> term.isTimed() || (mayAwaitEnd && term.isEndOfStream()))) {
      return List.of();
    }
    return restrictTerms(signature.inputs(), List.of(field)).stream()
        .map(term -> EventTimeRule.awaitPeriod(term, component.timing()))
        .map(term -> term.convertToTimed(field, TimeMapping.IDENTITY))
        .toList();
  }

  /**
   * Returns the terms of {@code inputs} restricted to {@code fields}, or none unless those cover
   * every input.
   */
  private List<SealTerm> restrictTerms(List<Signature.Input> inputs, List<String> fields) {
    List<SealTerm> result = new ArrayList<>();
    for (Signature.Input input : inputs) {
      List<SealTerm> terms = streamTerms.apply(input.stream());
      if (terms.isEmpty()) {
        return List.of();
      }
      for (SealTerm term : terms) {
        SealTerm restricted = term.restrictTo(fields);
        if (restricted == null) {
          return List.of();
        }
        result.add(restricted);
      }
    }
    return SealTerms.removeImpliedTerms(result, rules);
  }

  /**
   * Under prefix release, a partition is finished only once the prefix has passed all its writes.
   */
  private List<SealTerm> holdBackPartitions(
      List<SealTerm> partitionTerms, List<SealTerm> prefixTerms) {
    if (partitionTerms.isEmpty()) {
      return partitionTerms;
    }
    List<SealTerm> result = new ArrayList<>(partitionTerms);
    for (Signature.Input writer : signature.getWriters()) {
      for (SealTerm writerTerm : streamTerms.apply(writer.stream())) {
        if (writerTerm.isEndOfStream()) {
          result.addAll(getReferenceWriteTerms());
          continue;
        }
        List<String> names = SealTerms.getCommonTimeFields(List.of(writerTerm));
        for (SealTerm prefixTerm : prefixTerms) {
          result.add(
              Objects.requireNonNull(
                  SealTerms.extendTerm(prefixTerm, writerTerm, names, rules).restrictTo(gate)));
        }
      }
    }
    return SealTerms.removeImpliedTerms(result, rules);
  }

  /**
   * Returns terms that close a partition once the prefix has applied its writes from a reference
   * stream. Those may have any time, so only the partition's close in every input releases them
   * all.
   */
  private List<SealTerm> getReferenceWriteTerms() {
    return signature.inputs().stream()
        .flatMap(input -> streamTerms.apply(input.stream()).stream())
        .map(
            term ->
                Objects.requireNonNullElse(
                    term.restrictTo(gate), new SealTerm(term.source(), List.of(), List.of())))
        .toList();
  }

  /**
   * Returns whether no final path would wait for an endless reader in {@link
   * #getReferenceWriteTerms}.
   */
  private boolean canFinishReferenceWrites() {
    return rules.isAtLeast(RuleVersion.V4)
        && (signature.paths().stream().noneMatch(ComponentPath::isFinal)
            || !restrictTerms(signature.inputs(), gate).isEmpty());
  }
}
