package io.sealflow.protocol.log;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies the opening of a producer name to which a request belongs. It is no credential.
 *
 * @param epoch counts the openings of the name; 0 for the requests before the first one
 * @param nonce random, because controllers that are restored from older disks issue an epoch again
 * @param sourceVersion the {@link #computeSourceVersion version} of the source at the opening
 */
public record SessionToken(long epoch, long nonce, int sourceVersion) {
  private static final Pattern TEXT =
      Pattern.compile("([1-9][0-9]{0,17})-([0-9a-f]{16})-([0-9a-f]{8})");

  /** Returns the token of the requests to {@code source} under a name that was never opened. */
  public static SessionToken createUnopened(Source source) {
    return new SessionToken(0, 0, computeSourceVersion(source));
  }

  /**
   * Returns a checksum of the window by which sessions of {@code source} round their seals. Every
   * other change that a replacement may make is compatible with open sessions.
   */
  public static int computeSourceVersion(Source source) {
    SealSpec seal = source.seal();
    return seal == null || seal.window() == null
        ? 0
        : Checksums.computeCrc32c(RecordCodec.of(TimeMapping.class).encode(seal.window()));
  }

  /** Parses a result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static SessionToken parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + text + "' is no session token");
    }
    return new SessionToken(
        Long.parseLong(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        HexFormat.fromHexDigits(parts.group(3)));
  }

  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    return epoch + "-" + hex.toHexDigits(nonce) + "-" + hex.toHexDigits(sourceVersion);
  }
}
