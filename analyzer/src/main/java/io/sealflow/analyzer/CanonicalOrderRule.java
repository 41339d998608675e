package io.sealflow.analyzer;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Decides in which order the writes of a sealed partition are applied.
 *
 * <p>A seal gives completeness, not order. With a limit of 100 and the amounts a = 60 and b = 50,
 * an unsorted hold names b on one replica and a on another, after the same seal.
 */
final class CanonicalOrderRule {
  private CanonicalOrderRule() {}

  /**
   * Returns the finest time field that all writers have (of equals, the first in the schema), if
   * any. A source that sends a window, such as a day, declares no size for it. So a field is as
   * coarse as any term shows it to be, and one on which a partition's records tie comes last.
   */
  static List<SortKey> getDefaultOrder(
      Signature signature, Function<String, List<SealTerm>> streamTerms, RuleVersion rules) {
    List<Signature.Input> writers = signature.getWriters();
    List<List<SealTerm>> writerTerms =
        writers.stream().map(writer -> streamTerms.apply(writer.stream())).toList();
    ToLongFunction<String> windowMillis =
        name ->
            writerTerms.stream()
                .mapToLong(terms -> getWindowMillis(name, terms))
                .max()
                .orElseThrow();
    Comparator<String> order = Comparator.comparingLong(windowMillis);
    if (rules.isAtLeast(RuleVersion.V3)) {
      List<SealTerm> terms = writerTerms.stream().flatMap(List::stream).toList();
      List<String> gate = signature.getEffectiveGate();
      order =
          Comparator.<String, Boolean>comparing(name -> isWindowOfGate(name, terms, gate))
              .thenComparingLong(name -> getMaxWindowMillis(name, terms))
              .thenComparing(order)
              .thenComparing(name -> signature.getComparedType(name) != FieldType.TIMESTAMP_MICROS);
    }
    return writers.getFirst().schema().getNames().stream()
        .filter(name -> windowMillis.applyAsLong(name) < Long.MAX_VALUE)
        .sorted(order)
        .limit(1)
        .map(name -> new SortKey(name, false))
        .toList();
  }

  /** Returns whether each term that has {@code name} has a gate field that determines it. */
  static boolean isWindowOfGate(String name, List<SealTerm> terms, List<String> gate) {
    return terms.stream()
        .filter(term -> term.findTimeField(name) != null)
        .allMatch(
            term ->
                term.timeFields().stream()
                    .filter(field -> gate.contains(field.name()))
                    .anyMatch(
                        field ->
                            TimeMappingOrder.determinesWindow(
                                field.window(), term.getTimeField(name).window())));
  }

  private static long getMaxWindowMillis(String name, List<SealTerm> terms) {
    return terms.stream()
        .filter(term -> term.findTimeField(name) != null)
        .mapToLong(term -> term.getTimeField(name).window().getGranularityMillis())
        .max()
        .orElseThrow();
  }

  private static long getWindowMillis(String name, List<SealTerm> terms) {
    long millis = Long.MAX_VALUE;
    for (SealTerm term : terms) {
      SealTerm.TimeField field = term.findTimeField(name);
      millis = field == null ? millis : Math.min(millis, field.window().getGranularityMillis());
    }
    return millis;
  }

  /**
   * Returns the inputs in the order that breaks ties: by position, except that a left record of a
   * {@code latest} join follows, and so matches, a right record of equal time.
   */
  static List<String> getTieOrder(Component component, RuleVersion rules) {
    List<String> names = component.getInputs().stream().map(Signature.Input::name).toList();
    return rules != RuleVersion.V1 && LatestJoinRule.isLatestJoin(component)
        ? names.reversed()
        : names;
  }

  /**
   * Returns whether the single writing path is commutative, and its input shows no intermediate
   * state. Another path from that input would emit in arrival order.
   */
  static boolean canFoldOnArrival(List<ComponentPath> paths, RuleVersion rules) {
    List<ComponentPath> writing = paths.stream().filter(path -> path.label().isWriting()).toList();
    if (writing.size() != 1 || !writing.getFirst().commutative()) {
      return false;
    }
    return (rules == RuleVersion.V1 ? writing : paths)
        .stream()
            .filter(path -> path.from().equals(writing.getFirst().from()))
            .allMatch(path -> path.isFinal() || !path.emits());
  }
}
