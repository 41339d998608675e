package io.sealflow.transport;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.RecordFileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes lists of revocations. Each data directory has one. Another lies beside the
 * credentials, where a restore of the data directories does not reset it.
 */
public final class RevocationFiles {
  public static final String FILE_NAME = "revocations";

  static final int FORMAT_VERSION = 1;

  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationFiles.class);
  private static final RecordFileFormat<Revocations> FORMAT =
      new RecordFileFormat<>(Revocations.class, FORMAT_VERSION);

  private RevocationFiles() {}

  /** Records revocations that are already in effect, so a failure is only a warning. */
  public static void addBesideCredentials(ClusterFile cluster, Revocations added) {
    Path file = getFileBesideCredentials(cluster);
    try {
      CredentialsLock.runUpdate(cluster, () -> writeFile(file, readFile(file).union(added)));
    } catch (IOException failure) {
      LOGGER.warn(
          "A restore may undo the revocation, because {} cannot be written: {}",
          file,
          failure.toString());
    }
  }

  /** A client may run as a user that cannot read the file, so a failure is only a warning. */
  static Revocations readForClient(ClusterFile cluster) {
    Path file = getFileBesideCredentials(cluster);
    try {
      return readFile(file);
    } catch (IOException failure) {
      LOGGER.warn("{} cannot be read, and is ignored: {}", file, failure.toString());
      return Revocations.NONE;
    }
  }

  public static Path getFileBesideCredentials(ClusterFile cluster) {
    return cluster.getCredentialFile("node").resolveSibling(FILE_NAME);
  }

  /** An absent or damaged file counts as empty. */
  public static Revocations readFile(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Revocations.NONE;
    }
    Revocations stored = FORMAT.decode(Files.readAllBytes(file), file.toString());
    if (stored == null) {
      LOGGER.warn("{} has a wrong checksum, and is ignored", file);
      return Revocations.NONE;
    }
    return stored;
  }

  public static void writeFile(Path file, Revocations revocations) throws IOException {
    DurableFiles.replaceFile(file, FORMAT.encode(revocations));
  }
}
