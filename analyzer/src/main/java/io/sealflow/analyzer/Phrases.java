package io.sealflow.analyzer;

import io.sealflow.model.SealTerm;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Fragments of the sentences in diagnostics and reports. Names are in backticks. */
public final class Phrases {
  private Phrases() {}

  /** Returns, for example, "`a`, `b` or `c`". */
  public static String joinNames(Collection<String> names, String conjunction) {
    return joinWords(names.stream().map(name -> "`" + name + "`").toList(), conjunction);
  }

  /** Returns, for example, "a, b and c". */
  public static String joinWords(List<String> words, String conjunction) {
    return words.size() < 2
        ? String.join("", words)
        : String.join(", ", words.subList(0, words.size() - 1))
            + " "
            + conjunction
            + " "
            + words.getLast();
  }

  /** Returns, for example, "(`a`, `b`)". */
  public static String formatKey(List<String> fields) {
    return fields.size() == 1
        ? joinNames(fields, "and")
        : fields.stream().map(name -> "`" + name + "`").collect(Collectors.joining(", ", "(", ")"));
  }

  /** Names the fields that a gate or path needs for {@code term}. */
  static String describeRequiredFields(SealTerm term) {
    return term.isTimed()
        ? "the sealed time ("
            + joinNames(term.timeFields().stream().map(SealTerm.TimeField::name).toList(), "or")
            + ")"
        : "the whole seal key " + formatKey(term.getKeyFields());
  }
}
