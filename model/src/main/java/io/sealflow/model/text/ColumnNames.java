package io.sealflow.model.text;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Maps the columns of a CSV header to fields, by a field's path or else by its name. */
final class ColumnNames {
  /** In descending precedence. The path of a field that declares none is its name. */
  private enum MatchKind {
    EXACT_PATH,
    SIMILAR_PATH,
    NAME
  }

  private record ColumnMatch(int field, MatchKind kind) {}

  private final FieldNames paths;
  private final FieldNames names;

  ColumnNames(Schema schema, Map<String, String> fieldPaths) {
    names = new FieldNames(schema);
    paths =
        new FieldNames(
            new Schema(
                schema.getNames().stream()
                    .map(name -> Field.of(fieldPaths.getOrDefault(name, name), FieldType.STRING))
                    .toList()));
  }

  /** Returns the field of each column, or {@link FieldNames#UNKNOWN} if another outranks it. */
  int[] matchColumns(List<String> cells) {
    List<ColumnMatch> matches = cells.stream().map(cell -> matchColumn(cell.strip())).toList();
    Map<Integer, MatchKind> bestKinds =
        matches.stream()
            .collect(
                Collectors.toMap(
                    ColumnMatch::field,
                    ColumnMatch::kind,
                    BinaryOperator.<MatchKind>minBy(Comparator.naturalOrder())));
    return matches.stream()
        .mapToInt(
            match -> match.kind == bestKinds.get(match.field) ? match.field : FieldNames.UNKNOWN)
        .toArray();
  }

  private ColumnMatch matchColumn(String name) {
    FieldNames.Match path = paths.matchName(name);
    FieldNames.Match byName = names.matchName(name);
    // The exact name of one field outranks a column's similarity to the path of another.
    if (path.field() == FieldNames.UNKNOWN
        || (!path.isExact() && byName.isExact() && byName.field() != path.field())) {
      return new ColumnMatch(byName.field(), MatchKind.NAME);
    }
    return new ColumnMatch(
        path.field(), path.isExact() ? MatchKind.EXACT_PATH : MatchKind.SIMILAR_PATH);
  }
}
