package io.sealflow.transport;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.RecordFileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes lists of revocations. Each data directory has one. Another lies beside the
 * credentials, where a restore of the data directories does not reset it.
 */
public final class RevocationFiles {
  public static final String FILE_NAME = "revocations";

  static final int FORMAT_VERSION = 1;

  private static final String CHAINS_FILE_NAME = "server-chains";
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationFiles.class);
  private static final RecordFileFormat<StoredRevocations> FORMAT =
      new RecordFileFormat<>(StoredRevocations.class, FORMAT_VERSION);
  private static final RecordFileFormat<StoredChains> CHAINS_FORMAT =
      new RecordFileFormat<>(StoredChains.class, FORMAT_VERSION);

  private record StoredRevocations(
      Set<String> serialNumbers, Set<Revocations.Holder> holders, Set<String> authorities) {}

  /** {@link Revocations#serverChains}, which have their own file in the same directory. */
  private record StoredChains(Set<String> serverChains) {}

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

  /** Returns false for an absent or damaged file. */
  public static boolean isIntact(Path file) throws IOException {
    return Files.exists(file) && FORMAT.decode(Files.readAllBytes(file), file.toString()) != null;
  }

  /** An absent or damaged file counts as empty. */
  public static Revocations readFile(Path file) throws IOException {
    StoredRevocations stored =
        readRecord(file, FORMAT, new StoredRevocations(Set.of(), Set.of(), Set.of()));
    StoredChains chains =
        readRecord(
            file.resolveSibling(CHAINS_FILE_NAME), CHAINS_FORMAT, new StoredChains(Set.of()));
    return new Revocations(
        stored.serialNumbers(), stored.holders(), stored.authorities(), chains.serverChains());
  }

  private static <T> T readRecord(Path file, RecordFileFormat<T> format, T defaultValue)
      throws IOException {
    if (!Files.exists(file)) {
      return defaultValue;
    }
    T stored = format.decode(Files.readAllBytes(file), file.toString());
    if (stored == null) {
      LOGGER.warn("{} has a wrong checksum, and is ignored", file);
      return defaultValue;
    }
    return stored;
  }

  public static void writeFile(Path file, Revocations revocations) throws IOException {
    DurableFiles.replaceFile(
        file,
        FORMAT.encode(
            new StoredRevocations(
                revocations.serialNumbers(), revocations.holders(), revocations.authorities())));
    if (!revocations.serverChains().isEmpty()) {
      DurableFiles.replaceFile(
          file.resolveSibling(CHAINS_FILE_NAME),
          CHAINS_FORMAT.encode(new StoredChains(revocations.serverChains())));
    }
  }
}
