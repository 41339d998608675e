package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.List;
import java.util.function.Function;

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
   * any.
   */
  static List<SortKey> getDefaultOrder(
      Signature signature, Function<String, List<SealTerm>> streamTerms) {
    List<Signature.Input> writers = signature.getWriters();
    String finest = null;
    long finestMillis = Long.MAX_VALUE;
    for (String name : writers.getFirst().schema().getNames()) {
      long millis = 0;
      for (Signature.Input writer : writers) {
        millis = Math.max(millis, getWindowMillis(name, streamTerms.apply(writer.stream())));
      }
      if (millis < finestMillis) {
        finest = name;
        finestMillis = millis;
      }
    }
    return finest == null ? List.of() : List.of(new SortKey(finest, false));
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
