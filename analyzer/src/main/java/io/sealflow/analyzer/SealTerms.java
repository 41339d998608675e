package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.SealTerm.TimeField;
import io.sealflow.model.Signature;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.Expressions.Lineage;
import io.sealflow.model.expression.NamedExpression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Operations that create and transform seal terms. */
public final class SealTerms {
  private SealTerms() {}

  /**
   * Returns the only term of a sealed source. All copies, windows and shifts of its timestamp are
   * time fields.
   */
  static SealTerm createSourceTerm(Source source, Source.Seal seal, RuleVersion rules) {
    Map<String, Lineage> origins = new LinkedHashMap<>();
    source
        .schema()
        .getNames()
        .forEach(name -> origins.put(name, Source.traceField(name, source.derived())));
    List<List<String>> keyCopies = new ArrayList<>();
    for (String key : seal.keyFields()) {
      keyCopies.add(
          origins.keySet().stream()
              .filter(name -> Objects.equals(origins.get(name), origins.get(key)))
              .toList());
    }
    List<TimeField> timeFields = new ArrayList<>();
    Source.SealTime time = seal.time();
    origins.forEach(
        (name, origin) -> {
          if (time != null
              && origin.field().equals(time.timestampField())
              && keepsSeal(origin, rules)) {
            timeFields.add(new TimeField(name, origin.mapping(), origin.mapping()));
          }
        });
    return new SealTerm(source.name(), List.copyOf(keyCopies), timeFields);
  }

  /**
   * Returns, for each output field that {@code path} preserves or computes as a window or a shift,
   * its lineage.
   */
  public static Map<String, Lineage> getLineage(
      Component component, ComponentPath path, RuleVersion rules) {
    Map<String, Lineage> lineage = new LinkedHashMap<>();
    path.preserves().forEach((copy, original) -> lineage.put(copy, Lineage.createCopy(original)));
    List<NamedExpression> computed =
        switch (component) {
          case Component.Mapping mapping -> mapping.fields();
          case Component.Threshold threshold -> threshold.select();
          case Component.Aggregate aggregate -> aggregate.compute();
          default -> List.of();
        };
    for (NamedExpression named : computed) {
      Lineage origin = Expressions.findLineage(named.expression());
      if (origin != null && keepsSeal(origin, rules)) {
        lineage.put(named.name(), origin);
      }
    }
    return lineage;
  }

  private static boolean keepsSeal(Lineage origin, RuleVersion rules) {
    return rules != RuleVersion.V1 || !origin.hasOffset();
  }

  /** Returns {@code term} in the names of the output, or null if the path does not carry it. */
  static @Nullable SealTerm carryTerm(SealTerm term, Map<String, Lineage> lineage) {
    List<List<String>> keyCopies = new ArrayList<>();
    for (List<String> originals : term.keyCopies()) {
      List<String> copies = new ArrayList<>();
      lineage.forEach(
          (name, origin) -> {
            if (originals.contains(origin.field())) {
              copies.add(name);
            }
          });
      keyCopies.add(List.copyOf(copies));
    }
    List<TimeField> timeFields = new ArrayList<>();
    lineage.forEach(
        (name, origin) -> {
          TimeField field = term.findTimeField(origin.field());
          if (field != null) {
            timeFields.add(
                new TimeField(
                    name,
                    field.window().append(origin.mapping()),
                    field.closing().append(origin.mapping())));
          }
        });
    boolean hasAllKeys = !keyCopies.contains(List.<String>of());
    boolean carried = term.isTimed() ? !timeFields.isEmpty() : hasAllKeys;
    return carried
        ? new SealTerm(term.source(), hasAllKeys ? List.copyOf(keyCopies) : List.of(), timeFields)
        : null;
  }

  /**
   * Returns whether release by the prefix of {@code field} can wait for the end of a stream among
   * {@code terms}. A null time would be closed before that end.
   */
  static boolean canAwaitEndOfStream(Signature signature, List<SealTerm> terms, String field) {
    return terms.stream().anyMatch(SealTerm::isTimed)
        && signature.inputs().stream()
            .map(Signature.Input::schema)
            .noneMatch(schema -> schema.getField(schema.requireIndex(field)).optional());
  }

  /**
   * Returns {@code term} with only its time field {@code field}, and with its key if {@code gate}
   * has that. Earlier rules dropped the key.
   */
  public static SealTerm restrictToTime(
      SealTerm term, String field, List<String> gate, RuleVersion rules) {
    List<List<String>> keyCopies =
        term.keyCopies().stream()
            .map(copies -> copies.stream().filter(gate::contains).toList())
            .toList();
    boolean hasKey = rules.isAtLeast(RuleVersion.V3) && keyCopies.stream().noneMatch(List::isEmpty);
    return new SealTerm(
        term.source(), hasKey ? keyCopies : List.of(), List.of(term.getTimeField(field)));
  }

  /** Returns the names that are time fields of every one of {@code terms}. */
  public static List<String> getCommonTimeFields(List<SealTerm> terms) {
    return terms.stream()
        .limit(1)
        .flatMap(first -> first.timeFields().stream())
        .map(TimeField::name)
        .filter(name -> terms.stream().allMatch(term -> term.findTimeField(name) != null))
        .toList();
  }

  /**
   * Adds to {@code awaited} the time fields {@code names} of {@code related}, a term of the records
   * that wait. If records wait for their hour, a minute closes when the hour that contains it does.
   * Without a time field of {@code awaited} among {@code names}, nothing is added.
   */
  static SealTerm extendTerm(
      SealTerm awaited, SealTerm related, List<String> names, RuleVersion rules) {
    TimeField anchor =
        awaited.timeFields().stream()
            .filter(field -> names.contains(field.name()))
            .findFirst()
            .orElse(null);
    if (anchor == null) {
      return awaited;
    }
    TimeMapping firstOpenTimestamp =
        anchor
            .closing()
            .append(Objects.requireNonNull(related.findTimeField(anchor.name())).window().invert());
    List<TimeField> timeFields =
        new ArrayList<>(
            (rules.isAtLeast(RuleVersion.V3) ? copyWindows(awaited, related) : awaited)
                .timeFields());
    for (TimeField field : related.timeFields()) {
      if (names.contains(field.name()) && awaited.findTimeField(field.name()) == null) {
        timeFields.add(
            new TimeField(field.name(), field.window(), firstOpenTimestamp.append(field.window())));
      }
    }
    return new SealTerm(awaited.source(), awaited.keyCopies(), timeFields);
  }

  /**
   * Returns {@code awaited} with the windows of {@code related}, a term of the records that wait.
   * The awaited stream may derive the same field from its own timestamp differently, as with the
   * hour of last week's total.
   */
  public static SealTerm copyWindows(SealTerm awaited, SealTerm related) {
    List<TimeField> timeFields = new ArrayList<>();
    for (TimeField field : awaited.timeFields()) {
      TimeField own = Objects.requireNonNullElse(related.findTimeField(field.name()), field);
      timeFields.add(new TimeField(field.name(), own.window(), field.closing()));
    }
    return new SealTerm(awaited.source(), awaited.keyCopies(), timeFields);
  }

  /**
   * Removes duplicates, and terms that are closed whenever another one with the same time fields
   * is.
   */
  static List<SealTerm> removeImpliedTerms(List<SealTerm> terms, RuleVersion rules) {
    if (terms.size() < 2) {
      return List.copyOf(terms);
    }
    Map<String, List<SealTerm>> termsBySource = new LinkedHashMap<>();
    for (SealTerm term : terms) {
      List<SealTerm> kept = termsBySource.computeIfAbsent(term.source(), _ -> new ArrayList<>());
      if (kept.stream().noneMatch(other -> implies(other, term, rules))) {
        kept.removeIf(other -> implies(term, other, rules));
        kept.add(term);
      }
    }
    return termsBySource.values().stream().flatMap(List::stream).toList();
  }

  private static boolean implies(SealTerm stronger, SealTerm weaker, RuleVersion rules) {
    boolean keysImplied =
        stronger.keyCopies().isEmpty() || stronger.keyCopies().equals(weaker.keyCopies());
    if (!keysImplied || stronger.timeFields().size() != weaker.timeFields().size()) {
      return false;
    }
    for (TimeField field : stronger.timeFields()) {
      TimeField other = weaker.findTimeField(field.name());
      if (other == null
          || !other.window().equals(field.window())
          || !isNeverAhead(field.closing(), other.closing(), rules)) {
        return false;
      }
    }
    return true;
  }

  /** Returns true only if {@code first} is at most {@code second} at every time. */
  private static boolean isNeverAhead(TimeMapping first, TimeMapping second, RuleVersion rules) {
    return first.equals(second)
        || first.equals(TimeMapping.END_OF_STREAM)
        || second.appendWindow(first.getGranularityMillis()).equals(first)
        || (rules.isAtLeast(RuleVersion.V3) && TimeMappingOrder.isAtMost(first, second));
  }
}
