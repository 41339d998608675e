package io.sealflow.model.load;

import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Call;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.load.RegexpScan.Atom;
import io.sealflow.model.load.RegexpScan.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Avoids two faults of RE2/J 1.8 with letters that ignore their case. */
public final class RegexpCaseFolding {
  /**
   * Separates alternatives like {@code |}, but keeps RE2/J from merging their first letters. Its
   * flag has no effect, and tells it from what users write.
   */
  public static final String UNMERGED_BAR = "|(?U-U:)";

  /** RE2/J's tables lack these Cyrillic letters, so its search for their variants never ends. */
  static final Range UNFOLDABLE_RANGE = new Range(0x1C80, 0x1C88);

  /** RE2/J does not search a range that contains this one, because that has all variants. */
  private static final Range FOLDED_RANGE = new Range('A', 0x1044F);

  private static final Set<ScalarFunction> REGEXP_FUNCTIONS =
      Set.of(
          ScalarFunction.REGEXP_LIKE, ScalarFunction.REGEXP_EXTRACT, ScalarFunction.REGEXP_REPLACE);

  private RegexpCaseFolding() {}

  /** Returns whether {@code pattern} ignores the case of a letter of {@link #UNFOLDABLE_RANGE}. */
  static boolean foldsUnfoldableLetter(String pattern) {
    return new RegexpScan(pattern)
        .getAtoms().stream()
            .filter(Atom::ignoresCase)
            .flatMap(atom -> atom.ranges().stream())
            .filter(it -> it.first() > FOLDED_RANGE.first() || it.last() < FOLDED_RANGE.last())
            .anyMatch(
                it ->
                    it.first() <= UNFOLDABLE_RANGE.last() && it.last() >= UNFOLDABLE_RANGE.first());
  }

  /**
   * Returns a pattern with the meaning of the valid {@code pattern}. RE2/J takes {@code V} and
   * {@code [Vv]} for the same start of two alternatives. Patterns without both forms of a letter
   * stay unchanged, because merged alternatives are faster.
   */
  static String separateAlternatives(String pattern) {
    RegexpScan scan = new RegexpScan(pattern);
    StringBuilder separated = new StringBuilder(pattern);
    if (hasBothFormsOfLetter(scan)) {
      scan.getBarIndexes().reversed().forEach(bar -> separated.replace(bar, bar + 1, UNMERGED_BAR));
    }
    return separated.toString();
  }

  /**
   * Returns {@code call} with the pattern that its user has written. That identifies stored
   * aggregates and definitions under all rules.
   */
  public static Call restorePattern(Call call) {
    if (!REGEXP_FUNCTIONS.contains(call.function())
        || !(call.arguments().get(1) instanceof Literal(var type, String pattern))) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.set(1, new Literal(type, pattern.replace(UNMERGED_BAR, "|")));
    return new Call(call.function(), arguments, call.type());
  }

  private static boolean hasBothFormsOfLetter(RegexpScan scan) {
    Set<Integer> exactLetters = new HashSet<>();
    Set<Integer> foldedLetters = new HashSet<>();
    int previousLetter = -1;
    int previousIndex = -1;
    for (Atom atom : scan.getAtoms()) {
      List<Integer> codePoints = listFirstCodePoints(atom);
      int letter = codePoints.isEmpty() ? -1 : foldCase(codePoints.getFirst());
      if (!isOneLetter(codePoints)) {
        letter = -1;
      } else if (atom.ignoresCase() || codePoints.size() > 1) {
        foldedLetters.add(letter);
      } else if (codePoints.getFirst() > 'z' || codePoints.getFirst() < 'a') {
        // RE2/J stores a folded letter as its least variant, which is no small ASCII letter.
        exactLetters.add(letter);
      }
      // RE2/J reads V|v as [Vv].
      if (letter >= 0 && letter == previousLetter && hasBar(scan, previousIndex, atom.index())) {
        foldedLetters.add(letter);
      }
      previousLetter = letter;
      previousIndex = atom.index();
    }
    return !Collections.disjoint(exactLetters, foldedLetters);
  }

  /** Returns up to three code points of each range, which tell one letter from several. */
  private static List<Integer> listFirstCodePoints(Atom atom) {
    return atom.ranges().stream()
        .flatMap(range -> IntStream.rangeClosed(range.first(), range.last()).limit(3).boxed())
        .distinct()
        .toList();
  }

  private static boolean isOneLetter(List<Integer> codePoints) {
    return codePoints.stream().map(RegexpCaseFolding::foldCase).distinct().count() == 1
        && Character.toUpperCase(codePoints.getFirst())
            != Character.toLowerCase(codePoints.getFirst());
  }

  private static boolean hasBar(RegexpScan scan, int startIndex, int endIndex) {
    return scan.getBarIndexes().stream().anyMatch(bar -> bar > startIndex && bar < endIndex);
  }

  private static int foldCase(int codePoint) {
    return Character.toLowerCase(Character.toUpperCase(codePoint));
  }
}
