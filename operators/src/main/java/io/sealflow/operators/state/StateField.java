package io.sealflow.operators.state;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A named part of a partition's state, and its position in a slot or in a stored block. Snapshots
 * are restored by name, so positions may differ between the writer and the reader.
 *
 * @param name starts with {@link #INTERNAL_PREFIX} if the runtime declares it for its own use
 * @param index the first word, or the object
 * @param shift the first bit of {@link Kind#BITS} and {@link Kind#STRING_CODE}
 * @param size the number of words or bits
 * @param labels the columns of a {@link RowList}, or the strings of the codes from 1 on
 */
public record StateField(
    String name, Kind kind, int index, int shift, int size, List<String> labels) {
  public static final String INTERNAL_PREFIX = "$";

  private static final Pattern COPY_PREFIX = Pattern.compile("\\$before \\d+ ");

  /**
   * Returns the name prefix of a field that, if it is not stored, starts as a copy of the field
   * without the prefix.
   */
  public static String getCopyPrefix(long endVersion) {
    return INTERNAL_PREFIX + "before " + endVersion + " ";
  }

  /** Returns the name without a prefix of {@link #getCopyPrefix}. */
  String getOriginalName() {
    return COPY_PREFIX.matcher(name).replaceFirst("");
  }

  /** How a field is stored. The order is part of the snapshot format. */
  public enum Kind {
    WORDS,
    BITS,
    STRING_CODE,
    OBJECT
  }

  StateField withIndex(int newIndex) {
    return new StateField(name, kind, newIndex, shift, size, labels);
  }

  StateField withLabels(List<String> newLabels) {
    return new StateField(name, kind, index, shift, size, newLabels);
  }

  public StateLayout.BitField getBits() {
    return new StateLayout.BitField(index, shift, ((1L << size) - 1) << shift);
  }
}
