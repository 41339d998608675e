package io.sealflow.model.text;

import io.sealflow.api.Schema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Maps column names and JSON keys to fields, ignoring case, spaces, hyphens and underscores. */
public final class FieldNames {
  public static final int UNKNOWN = -1;

  /**
   * What a name stands for.
   *
   * @param field its index, or {@link #UNKNOWN}
   * @param isExact whether it is the field's own name, which outranks a similar one
   * @param misspeltFields for an unknown name, the optional fields that it may mean
   */
  public record Match(int field, boolean isExact, List<Integer> misspeltFields) {}

  private static final int MAX_CACHED_NAME_COUNT = 4096;
  private static final int MAX_CACHED_NAME_LENGTH = 256;
  private static final int MIN_SWAPPED_NAME_LENGTH = 3;
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Pattern DIGITS = Pattern.compile("[0-9]");

  private final Schema schema;
  private final Map<String, Match> matches = new HashMap<>();
  private final Map<String, Integer> normalizedIndexes = new HashMap<>();

  public FieldNames(Schema schema) {
    this.schema = schema;
    for (int field = 0; field < schema.size(); field++) {
      String name = schema.getField(field).name();
      matches.put(name, new Match(field, true, List.of()));
      // Fields that differ only in spelling must be named exactly.
      normalizedIndexes.merge(normalizeName(name), field, (first, second) -> UNKNOWN);
    }
  }

  /** Remembers the results, since JSON repeats its keys in every record. Not thread-safe. */
  public Match matchName(String name) {
    Match match = matches.get(name);
    if (match == null) {
      int field = normalizedIndexes.getOrDefault(normalizeName(name), UNKNOWN);
      match = new Match(field, false, field == UNKNOWN ? findMisspeltFields(name) : List.of());
      if (name.length() <= MAX_CACHED_NAME_LENGTH && matches.size() < MAX_CACHED_NAME_COUNT) {
        matches.put(name, match);
      }
    }
    return match;
  }

  /** Returns the earlier fields that the name of {@code field} misspelt before it was added. */
  public List<Integer> findFormerlyMisspeltFields(int field) {
    String name = schema.getField(field).name();
    return findMisspeltFields(name).stream()
        .filter(other -> other < field)
        .filter(other -> !normalizeName(schema.getField(other).name()).equals(normalizeName(name)))
        .toList();
  }

  private List<Integer> findMisspeltFields(String name) {
    return IntStream.range(0, schema.size())
        .filter(
            field ->
                schema.getField(field).optional()
                    && isMisspelling(name, schema.getField(field).name()))
        .boxed()
        .toList();
  }

  /**
   * Returns whether the names differ only in punctuation, in two swapped characters, or in one of
   * five characters, and not just in digits.
   */
  static boolean isMisspelling(String name, String fieldName) {
    String text = PUNCTUATION.matcher(normalizeName(name)).replaceAll("");
    String expected = PUNCTUATION.matcher(normalizeName(fieldName)).replaceAll("");
    if (DIGITS.matcher(text).replaceAll("").equals(DIGITS.matcher(expected).replaceAll(""))) {
      return text.equals(expected);
    }
    return hasSwappedCharacters(text, expected)
        || new LevenshteinDistance(Math.min(2, expected.length() / 5)).apply(text, expected) >= 0;
  }

  private static boolean hasSwappedCharacters(String text, String expected) {
    int index = Arrays.mismatch(text.toCharArray(), expected.toCharArray());
    return expected.length() >= MIN_SWAPPED_NAME_LENGTH
        && index + 1 < expected.length()
        && text.equals(
            expected.substring(0, index)
                + expected.charAt(index + 1)
                + expected.charAt(index)
                + expected.substring(index + 2));
  }

  private static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder();
    name.chars()
        .filter(next -> next != '_' && next != '-' && !Character.isSpaceChar(next))
        .filter(next -> next != '\n')
        .forEach(next -> normalized.append((char) next));
    return normalized.toString().strip().toLowerCase(Locale.ROOT);
  }
}
