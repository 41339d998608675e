package io.sealflow.model;

/**
 * Restricts a join to the pairs whose right time is from {@code fromMillis} to {@code toMillis}
 * after their left time, both inclusive. A null time matches nothing.
 */
public record JoinInterval(String leftField, String rightField, long fromMillis, long toMillis) {
  /** Returns the time field of the left input, 0, or of the right input, 1. */
  public String getTimeField(int input) {
    return input == 0 ? leftField : rightField;
  }
}
