package io.sealflow.model;

import io.sealflow.api.FieldType;
import java.util.Set;

/**
 * Decides the precision of a timestamp that declares none: microseconds, unless it continues one
 * that was deployed in milliseconds. Such a source or component also keeps the text that it casts a
 * float64 to.
 *
 * @param millisecondNames sources and components whose default is milliseconds, and single fields
 *     as {@code source.field}; also the results of {@link #formatUncheckedCastsName}, {@link
 *     #formatTransitionExemption} and {@link #formatSequencerExemption}
 */
public record TimestampDefaults(RuleVersion rules, Set<String> millisecondNames) {
  /** The entry of {@code millisecondNames} for all sources and components. */
  public static final String ALL_NAMES = "*";

  /** Returns the entry of {@code millisecondNames} for one field. */
  public static String formatFieldName(String owner, String field) {
    return owner + "." + field;
  }

  /** Returns the entry by which {@code owner} keeps casting to decimals of any precision. */
  public static String formatUncheckedCastsName(String owner) {
    return owner + ":casts";
  }

  /** Returns the entry by which {@code component} may span past clock changes of a time zone. */
  public static String formatTransitionExemption(String component) {
    return component + ":transitions";
  }

  /** Returns whether {@code component} has the entry {@link #formatTransitionExemption}. */
  public boolean hasTransitionExemption(String component) {
    return millisecondNames.contains(formatTransitionExemption(component));
  }

  /**
   * Returns the entry by which the table of {@code sink} keeps log order: without a sequencer, or
   * for the ties of its sealed time.
   */
  public static String formatSequencerExemption(String sink) {
    return sink + ":log_order";
  }

  /** Returns whether {@code sink} has the entry {@link #formatSequencerExemption}. */
  public boolean hasSequencerExemption(String sink) {
    return millisecondNames.contains(formatSequencerExemption(sink));
  }

  /**
   * Returns whether the casts of the source or component {@code owner} check their precision, and
   * its calls of {@code replace} their length.
   */
  public boolean hasCheckedCasts(String owner) {
    return rules.isAtLeast(RuleVersion.V5)
        && !millisecondNames.contains(formatUncheckedCastsName(ALL_NAMES))
        && !millisecondNames.contains(formatUncheckedCastsName(owner));
  }

  /** Returns the type of the timestamps that the source or component {@code owner} parses. */
  public FieldType getType(String owner) {
    return rules.isAtLeast(RuleVersion.V4)
            && !millisecondNames.contains(ALL_NAMES)
            && !millisecondNames.contains(owner)
        ? FieldType.TIMESTAMP_MICROS
        : FieldType.TIMESTAMP;
  }

  /** Returns the type of the timestamp {@code field} of the source or lookup {@code owner}. */
  public FieldType getType(String owner, String field) {
    return millisecondNames.contains(formatFieldName(owner, field))
        ? FieldType.TIMESTAMP
        : getType(owner);
  }
}
