package io.sealflow.protocol.metadata;

import java.util.List;
import java.util.Map;

/**
 * The files that {@code sealflow produce} has sent completely under one producer name.
 *
 * @param filesByDirectory keyed by the directory's URI
 * @param forgottenMillis a file that is not younger than this may have been sent and forgotten
 */
public record KnownFiles(Map<String, List<KnownFile>> filesByDirectory, long forgottenMillis) {
  public static final KnownFiles EMPTY = new KnownFiles(Map.of(), Long.MIN_VALUE);

  /**
   * Identifies the first {@code size} bytes of a file.
   *
   * @param lastByte that of a line feed if {@code size} is 0
   */
  public record Contents(long size, long hash, int lastByte) {
    public static boolean isLineBreak(int value) {
      return value == '\n' || value == '\r';
    }

    public boolean endsWithLineBreak() {
      return isLineBreak(lastByte);
    }
  }

  /**
   * A file as it was last sent.
   *
   * @param name the last segment of its URI
   * @param firstSequence that of the input that has sent its last lines
   * @param creationMillis the earlier of its times of creation and of modification
   * @param isLastLineInvalid whether its last record was rejected as invalid
   * @param isReplaced whether another file has taken its path since
   */
  public record KnownFile(
      String name,
      Contents contents,
      long firstSequence,
      long creationMillis,
      boolean isLastLineInvalid,
      boolean isReplaced) {
    public KnownFile withName(String newName, boolean isNowReplaced) {
      return new KnownFile(
          newName, contents, firstSequence, creationMillis, isLastLineInvalid, isNowReplaced);
    }
  }
}
