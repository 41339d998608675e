package io.sealflow.analyzer.report;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The estimated state of one replica of a component, as it would be in the heap.
 *
 * @param keyBytes null if the component's class is not available
 * @param recordBytes for each record that the component stores or that waits for a seal, or 0
 * @param boundBytes at most this at the given rates; null without a rate or a bound
 * @param dailyGrowthBytes at most this in a day, if nothing bounds the state; null without a rate
 */
public record StateSize(
    @Nullable Long keyBytes,
    long recordBytes,
    @Nullable Double boundBytes,
    @Nullable Double dailyGrowthBytes) {
  private static final String[] UNITS = {"bytes", "KiB", "MiB", "GiB", "TiB", "PiB"};

  @Override
  public String toString() {
    return (keyBytes == null
            ? "its class decides the bytes for a key"
            : keyBytes + " bytes for a key")
        + (recordBytes == 0 ? "" : ", and " + recordBytes + " for each record that it holds")
        + (boundBytes == null ? "" : "; at most " + formatBytes(boundBytes))
        + (dailyGrowthBytes == null
            ? ""
            : "; grows by at most " + formatBytes(dailyGrowthBytes) + " a day");
  }

  private static String formatBytes(double byteCount) {
    int unit = Math.clamp(Math.getExponent(byteCount) / 10, 0, UNITS.length - 1);
    return String.format(
        Locale.ROOT,
        unit == 0 ? "%.0f %s" : "%.1f %s",
        Math.scalb(byteCount, -10 * unit),
        UNITS[unit]);
  }
}
