package io.sealflow.protocol.metadata;

import java.util.List;
import java.util.Map;

/**
 * The files that {@code sealflow produce} has sent completely under one producer name.
 *
 * @param filesByDirectory keyed by the directory's URI
 * @param forgottenMillis a file that is not younger than this may have been sent and forgotten
 * @param acceptsUnknownFiles whether no unknown file is a moved or edited one of an earlier release
 */
public record KnownFiles(
    Map<String, List<KnownFile>> filesByDirectory,
    long forgottenMillis,
    boolean acceptsUnknownFiles) {
  public static final KnownFiles EMPTY = new KnownFiles(Map.of(), Long.MIN_VALUE, false);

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
   * What a file system tells of a file, apart from its path and its contents.
   *
   * @param birthMillis equals {@code modifiedMillis} where the system stores no such time
   */
  public record Identity(long device, long inode, long birthMillis, long modifiedMillis) {
    /** An inode alone may have been reused. */
    public boolean isSameFile(Identity other) {
      return inode == other.inode && birthMillis == other.birthMillis;
    }

    /** A move between file systems creates another file, but keeps the time of modification. */
    public boolean mayBeMoveOf(Identity original) {
      return device != original.device && modifiedMillis == original.modifiedMillis;
    }

    public long getCreationMillis() {
      return Math.min(birthMillis, modifiedMillis);
    }
  }

  /**
   * A file as it was last sent.
   *
   * @param name the last segment of its URI
   * @param firstSequence that of the input that has sent its last lines
   * @param isLastLineInvalid whether its last record was rejected as invalid
   * @param isReplaced whether another file has taken its path since
   */
  public record KnownFile(
      String name,
      Contents contents,
      long firstSequence,
      Identity identity,
      boolean isLastLineInvalid,
      boolean isReplaced) {
    public KnownFile withLocation(String newName, Identity newIdentity, boolean isNowReplaced) {
      return new KnownFile(
          newName, contents, firstSequence, newIdentity, isLastLineInvalid, isNowReplaced);
    }
  }
}
