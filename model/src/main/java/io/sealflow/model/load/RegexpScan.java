package io.sealflow.model.load;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Lists the characters and alternatives of a pattern in RE2's syntax. It accepts any text. */
final class RegexpScan {
  private static final Pattern FLAGS = Pattern.compile("\\(\\?([imsU]*)(?:-([imsU]*))?([:)])");
  private static final Pattern GROUP_START = Pattern.compile("\\((?:\\?P?<\\w*>)?");
  private static final Pattern CODE_ESCAPE =
      Pattern.compile("\\\\(?:x\\{0*([0-9a-fA-F]{1,6})}|x([0-9a-fA-F]{2})|([0-7]{1,3}))");
  private static final Pattern CLASS_ESCAPE =
      Pattern.compile("\\\\(?:[pP]\\{[^}]*}|[pP]?[a-zA-Z])");

  /** A member of a bracket expression that starts no range. */
  private static final Pattern NAMED_CLASS =
      Pattern.compile("\\[:\\^?[a-z]+:]|\\\\(?:[dDsSwW]|[pP]\\{[^}]*}|[pP][a-zA-Z])");

  /** Stands for an escape that is no single letter, such as {@code \d} or {@code \n}. */
  private static final int OTHER_CHARACTER = 0;

  /** The code points from {@code first} to {@code last}. */
  record Range(int first, int last) {}

  /**
   * A literal character, or the contents of a bracket expression.
   *
   * @param index its position in the pattern
   */
  record Atom(int index, List<Range> ranges, boolean ignoresCase) {}

  private final List<Atom> atoms = new ArrayList<>();
  private final List<Integer> barIndexes = new ArrayList<>();
  private final Deque<Boolean> outerCaseFlags = new ArrayDeque<>();
  private final String pattern;
  private int index;
  private boolean ignoresCase;

  RegexpScan(String pattern) {
    this.pattern = pattern;
    while (index < pattern.length()) {
      readElement();
    }
  }

  List<Atom> getAtoms() {
    return atoms;
  }

  /** Returns the positions of each {@code |} that separates alternatives. */
  List<Integer> getBarIndexes() {
    return barIndexes;
  }

  private void readElement() {
    int start = index;
    if (skipText("|")) {
      barIndexes.add(start);
    } else if (skipText(")")) {
      ignoresCase = outerCaseFlags.isEmpty() ? ignoresCase : outerCaseFlags.pop();
    } else if (pattern.startsWith("(", index)) {
      readGroupStart();
    } else if (skipText("[")) {
      atoms.add(new Atom(start, readRanges(), ignoresCase));
    } else if (skipText("\\Q")) {
      while (index < pattern.length() && !skipText("\\E")) {
        addLiteral(index, readCodePoint());
      }
    } else {
      addLiteral(start, readCharacter());
    }
  }

  private void addLiteral(int start, int codePoint) {
    atoms.add(new Atom(start, List.of(new Range(codePoint, codePoint)), ignoresCase));
  }

  private void readGroupStart() {
    Matcher flags = createMatcher(FLAGS);
    if (!skipMatch(flags)) {
      skipMatch(createMatcher(GROUP_START));
      outerCaseFlags.push(ignoresCase);
      return;
    }
    if (flags.group(3).equals(":")) {
      outerCaseFlags.push(ignoresCase);
    }
    boolean isCleared = flags.group(2) != null && flags.group(2).contains("i");
    ignoresCase = !isCleared && (ignoresCase || flags.group(1).contains("i"));
  }

  private List<Range> readRanges() {
    List<Range> ranges = new ArrayList<>();
    skipText("^");
    // A bracket that comes first is a member.
    while (index < pattern.length() && (ranges.isEmpty() || !skipText("]"))) {
      boolean isClass = skipMatch(createMatcher(NAMED_CLASS));
      int first = isClass ? OTHER_CHARACTER : readCharacter();
      boolean isRange =
          !isClass
              && index + 1 < pattern.length()
              && !pattern.startsWith("-]", index)
              && skipText("-");
      ranges.add(new Range(first, isRange ? readCharacter() : first));
    }
    return ranges;
  }

  private int readCharacter() {
    if (pattern.charAt(index) != '\\' || index + 1 == pattern.length()) {
      return readCodePoint();
    }
    Matcher code = createMatcher(CODE_ESCAPE);
    if (skipMatch(code)) {
      return code.group(3) != null
          ? Integer.parseInt(code.group(3), 8)
          : Integer.parseInt(code.group(code.group(1) != null ? 1 : 2), 16);
    }
    if (skipMatch(createMatcher(CLASS_ESCAPE))) {
      return OTHER_CHARACTER;
    }
    index++;
    return readCodePoint();
  }

  private int readCodePoint() {
    int codePoint = pattern.codePointAt(index);
    index += Character.charCount(codePoint);
    return codePoint;
  }

  private Matcher createMatcher(Pattern element) {
    return element.matcher(pattern.substring(index));
  }

  private boolean skipMatch(Matcher matcher) {
    boolean isMatch = matcher.lookingAt();
    index += isMatch ? matcher.end() : 0;
    return isMatch;
  }

  private boolean skipText(String text) {
    boolean isMatch = pattern.startsWith(text, index);
    index += isMatch ? text.length() : 0;
    return isMatch;
  }
}
