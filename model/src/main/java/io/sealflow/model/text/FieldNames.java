package io.sealflow.model.text;

import io.sealflow.api.Schema;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Maps column names and JSON keys to fields, ignoring case, spaces, hyphens and underscores. */
public final class FieldNames {
  public static final int UNKNOWN = -1;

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

  public int findField(String name) {
    Integer field = exactIndexes.get(name);
    return field != null ? field : normalizedIndexes.getOrDefault(normalizeName(name), UNKNOWN);
  }

  private static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder();
    name.chars()
        .filter(next -> next != '_' && next != '-' && !Character.isSpaceChar(next))
        .forEach(next -> normalized.append((char) next));
    return normalized.toString().strip().toLowerCase(Locale.ROOT);
  }
}
