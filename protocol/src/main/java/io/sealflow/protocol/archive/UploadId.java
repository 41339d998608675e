package io.sealflow.protocol.archive;

import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the objects of one upload. No id is used twice, so a delayed write or deletion cannot reach
 * the object of a later upload. The text of an id sorts as the id does.
 *
 * @param generation the number of restores that the archive has had
 * @param timeline the number of the timeline of the controller leader that has issued the id
 */
public record UploadId(int generation, int timeline, long sequence)
    implements Comparable<UploadId> {
  private static final Pattern KEY =
      Pattern.compile(".*/([0-9]{6})-([0-9]{9})-([0-9]{12})(\\.[0-9.]+)?");
  private static final Comparator<UploadId> ORDER =
      Comparator.comparingInt(UploadId::generation)
          .thenComparingInt(UploadId::timeline)
          .thenComparingLong(UploadId::sequence);

  /** Returns the id in the last segment of {@code key}, or null if no upload writes that key. */
  public static @Nullable UploadId parseKey(String key) {
    Matcher parts = KEY.matcher(key);
    return parts.matches()
        ? new UploadId(
            Integer.parseInt(parts.group(1)),
            Integer.parseInt(parts.group(2)),
            Long.parseLong(parts.group(3)))
        : null;
  }

  @Override
  public int compareTo(UploadId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%06d-%09d-%012d", generation, timeline, sequence);
  }
}
