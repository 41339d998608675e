package io.sealflow.engine.progress;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.SealTerm;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The condition that all of {@code terms} are closed for a row.
 *
 * @param layout the names of the row's columns
 * @param optionalFields the columns that may be null
 */
public record ClosingCondition(
    List<SealTerm> terms, List<String> layout, Set<String> optionalFields) {
  /**
   * Returns the condition for rows whose columns {@code layout} are fields of any of {@code
   * schemas}.
   */
  public static ClosingCondition of(
      List<SealTerm> terms, List<String> layout, List<Schema> schemas) {
    return new ClosingCondition(
        terms,
        layout,
        schemas.stream()
            .flatMap(schema -> schema.fields().stream())
            .filter(Field::optional)
            .map(Field::name)
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns the rows that are closed, given the closed region of each source by name. */
  public ClosedRegion resolve(Map<String, SealMap> sources) {
    List<ClosedRegion.Part> parts = new ArrayList<>();
    for (SealTerm term : terms) {
      SealMap source = Objects.requireNonNull(sources.get(term.source()));
      SealMap times = term.keyCopies().isEmpty() ? SealMap.ofAllKeys(source.getMinTime()) : source;
      List<ClosedRegion.Bound> bounds = new ArrayList<>();
      for (SealTerm.TimeField field : term.timeFields()) {
        SealMap leastOpenValues = times.mapTimes(field.closing()::apply);
        bounds.add(new ClosedRegion.Bound(findColumn(field.name()), leastOpenValues));
      }
      if (!term.isTimed()) {
        bounds.add(new ClosedRegion.Bound(ClosedRegion.NO_COLUMN, times));
      }
      List<Integer> keyColumns = term.getKeyFields().stream().map(this::findColumn).toList();
      boolean hasOptionalKeys = term.getKeyFields().stream().anyMatch(optionalFields::contains);
      parts.add(new ClosedRegion.Part(keyColumns, hasOptionalKeys, bounds));
    }
    return new ClosedRegion(parts);
  }

  private int findColumn(String field) {
    int column = layout.indexOf(field);
    if (column < 0) {
      throw new IllegalStateException("the awaited field '" + field + "' is not in " + layout);
    }
    return column;
  }
}
