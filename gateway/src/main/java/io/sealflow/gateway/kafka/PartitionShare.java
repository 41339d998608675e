package io.sealflow.gateway.kafka;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The partitions of one of {@code count} imports that divide a topic: those whose number has the
 * remainder {@code index}.
 */
public record PartitionShare(int index, int count) {
  public static final PartitionShare ALL = new PartitionShare(0, 1);

  private static final Pattern FORMAT = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  /** Parses {@code INDEX/COUNT}, or throws {@link IllegalArgumentException}. */
  public static PartitionShare parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) >= Integer.parseInt(parts.group(2))) {
      throw new IllegalArgumentException(
          "the share '%s' is not INDEX/COUNT with an index from 0 to COUNT - 1, such as 0/4"
              .formatted(text));
    }
    return new PartitionShare(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
  }

  boolean includesPartition(int partition) {
    return partition % count == index;
  }

  /** Returns whether both include some partition of a large enough topic. */
  boolean overlaps(PartitionShare other) {
    int divisor = BigInteger.valueOf(count).gcd(BigInteger.valueOf(other.count)).intValue();
    return index % divisor == other.index % divisor;
  }

  /** Returns what transactional ids and offset labels end with, which is empty for {@link #ALL}. */
  String formatSuffix() {
    return equals(ALL) ? "" : "#" + this;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
