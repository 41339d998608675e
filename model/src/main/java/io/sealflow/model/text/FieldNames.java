package io.sealflow.model.text;

import io.sealflow.api.Schema;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Maps column names and JSON keys to fields, ignoring case, spaces, hyphens and underscores. */
public final class FieldNames {
  public static final int UNKNOWN = -1;

  private static final int MAX_CACHED_NAME_COUNT = 1024;
  private static final int MAX_CACHED_NAME_LENGTH = 256;

  private final Map<String, Integer> exactIndexes = new HashMap<>();
  private final Map<String, Integer> normalizedIndexes = new HashMap<>();

  public FieldNames(Schema schema) {
    for (int field = 0; field < schema.size(); field++) {
      String name = schema.getField(field).name();
      exactIndexes.put(name, field);
      // Fields that differ only in spelling must be named exactly.
      normalizedIndexes.merge(normalizeName(name), field, (first, second) -> UNKNOWN);
    }
  }

  /** Remembers the results, since JSON repeats its keys in every record. Not thread-safe. */
  public int findField(String name) {
    Integer field = exactIndexes.get(name);
    if (field == null) {
      field = normalizedIndexes.getOrDefault(normalizeName(name), UNKNOWN);
      if (name.length() <= MAX_CACHED_NAME_LENGTH && exactIndexes.size() < MAX_CACHED_NAME_COUNT) {
        exactIndexes.put(name, field);
      }
    }
    return field;
  }

  /** Returns whether the names differ in at most one of five characters, and not just in digits. */
  static boolean isMisspelling(String name, String fieldName) {
    String text = normalizeName(name);
    String expected = normalizeName(fieldName);
    return !text.replaceAll("[0-9]", "").equals(expected.replaceAll("[0-9]", ""))
        && new LevenshteinDistance(Math.min(2, expected.length() / 5)).apply(text, expected) >= 0;
  }

  private static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder();
    name.chars()
        .filter(next -> next != '_' && next != '-' && !Character.isSpaceChar(next))
        .forEach(next -> normalized.append((char) next));
    return normalized.toString().strip().toLowerCase(Locale.ROOT);
  }
}
