package io.sealflow.store;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a file of a {@link SortedStore}, which identifies its contents.
 *
 * @param number differs between the files of one directory, also if their contents are equal
 * @param contentHash the first 16 bytes of the SHA-256 of the file, in hexadecimal
 * @param checksum the CRC-32C of the file, by which checkpoints verify a copy
 */
public record RunFileName(long number, String contentHash, int checksum) {
  private static final Pattern PATTERN =
      Pattern.compile("sorted-(\\d+)-([0-9a-f]{32})-([0-9a-f]{8})");

  /** Returns null if {@code name} belongs to another kind of file. */
  public static @Nullable RunFileName parseName(String name) {
    Matcher matcher = PATTERN.matcher(name);
    return matcher.matches()
        ? new RunFileName(
            Long.parseLong(matcher.group(1)),
            matcher.group(2),
            HexFormat.fromHexDigits(matcher.group(3)))
        : null;
  }

  @Override
  public String toString() {
    return "sorted-" + number + "-" + contentHash + "-" + HexFormat.of().toHexDigits(checksum);
  }
}
