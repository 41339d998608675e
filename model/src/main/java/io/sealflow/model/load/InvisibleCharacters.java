package io.sealflow.model.load;

import io.sealflow.model.Position;
import io.sealflow.model.text.ValueText;
import java.util.Iterator;
import java.util.Set;

/** Names the characters that an editor does not show, where they may have caused an error. */
final class InvisibleCharacters {
  private static final int MAX_REPORTED_COUNT = 5;

  private InvisibleCharacters() {}

  /**
   * Adds an error for the first such character of each line that has an error. The parser notices
   * wrong indentation only later, so one at the start of a line counts anywhere.
   */
  static void addErrors(String text, ErrorCollector errors) {
    Set<Integer> errorLines = errors.getLines();
    Iterator<String> lines =
        (text.startsWith("\uFEFF") ? text.substring(1) : text).lines().iterator();
    int count = 0;
    for (int line = 1; lines.hasNext() && count < MAX_REPORTED_COUNT; line++) {
      String content = lines.next();
      int index = findFirst(content);
      if (index >= 0
          && (errorLines.contains(line)
              || content.substring(0, index).isBlank()
              || Character.isISOControl(content.charAt(index)))) {
        int codePoint = content.codePointAt(index);
        errors.add(
            ErrorCode.SYNTAX,
            new Position(line, index + 1),
            "here is the invisible character U+%04X (%s); delete it, or replace it with a space"
                .formatted(codePoint, Character.getName(codePoint)));
        count++;
      }
    }
  }

  private static int findFirst(String line) {
    for (int index = 0; index < line.length(); index = line.offsetByCodePoints(index, 1)) {
      if (line.charAt(index) != '\t' && ValueText.isInvisible(line.codePointAt(index))) {
        return index;
      }
    }
    return -1;
  }
}
