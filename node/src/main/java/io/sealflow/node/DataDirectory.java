package io.sealflow.node;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A node's directory, which one process locks and which records its owner and format. */
final class DataDirectory {
  /** A directory's format version is its feature level plus this. */
  private static final int VERSION_OFFSET = 2;

  /** That of a new directory, until its node learns of a higher feature level. */
  private static final int MIN_FORMAT_VERSION = SoftwareRelease.CURRENT.minLevel() + VERSION_OFFSET;

  private static final int MAX_FORMAT_VERSION = SoftwareRelease.CURRENT.maxLevel() + VERSION_OFFSET;

  /** That of release c5113af, which would misread later files and ignore revocations. */
  private static final int LEGACY_FORMAT_VERSION = 3;

  private static final String IDENTITY_FILE = "identity";
  private static final Pattern IDENTITY_SYNTAX =
      Pattern.compile("format=\\d+\ncluster=\\w+\nnode=\\d+\n(checksum=\\w+\n)?");
  private static final Pattern CHECKSUM_LINE = Pattern.compile("checksum=\\w+\n\\z");
  private static final Pattern VERSION_LINE = Pattern.compile("format=(\\d{1,9})\n");

  /** Starts the name of an empty file, which repeats the cluster and the node of the identity. */
  private static final String OWNER_PREFIX = "owner-";

  private static final String LOCK_FILE = "lock";
  private static final String READY_FILE = "ready";

  /** Longer than the time for which {@link #isLocked} holds the lock. */
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(500);

  private final Path path;

  /** The lines of the identity that name the cluster and the node, once it is claimed. */
  private String ownerLines = "";

  /** Keeps the lock reachable; closing its channel would release it. */
  private @Nullable FileLock lock;

  DataDirectory(Path path) {
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  /**
   * Creates or validates the directory, and locks it until this process ends. A directory of an
   * unknown format, or of another cluster or node, is refused unchanged. One of an earlier release
   * gets this release's lowest feature level, unless it has a higher one.
   */
  void claim(String clusterId, int nodeId) throws IOException {
    int level = findFeatureLevel().orElse(0);
    int version =
        SoftwareRelease.CURRENT.supports(level) ? level + VERSION_OFFSET : MIN_FORMAT_VERSION;
    ownerLines = "cluster=" + clusterId + "\nnode=" + nodeId + "\n";
    String fields = formatVersionLine(version) + ownerLines;
    String identity = appendChecksum(fields);
    Path identityFile = path.resolve(IDENTITY_FILE);
    String ownerName = OWNER_PREFIX + clusterId + "-" + nodeId;
    List<String> ownerNames = listOwnerNames();
    String stored = readOptionalFile(IDENTITY_FILE);
    if (ownerNames.isEmpty()
        ? isDamagedWithIntactIds(stored, fields)
        : ownerNames.equals(List.of(ownerName)) && isDamaged(stored, fields)) {
      LoggerFactory.getLogger(DataDirectory.class)
          .warn("{} is damaged, and is written again", identityFile);
    } else if (Files.exists(identityFile)) {
      checkIdentity(removeChecksum(stored), fields);
    }
    if (!ownerNames.stream().allMatch(ownerName::equals)) {
      throw new IOException(
          "the data directory %s belongs to another cluster or node: it has %s, but [%s] is expected"
              .formatted(path, ownerNames, ownerName));
    }
    Path parent = path.toAbsolutePath().resolve("..").normalize();
    if (Files.notExists(parent)) {
      DurableFiles.createDirectories(parent);
    }
    Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    FileChannel channel =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!Polling.waitUntil(() -> tryLock(channel), LOCK_TIMEOUT)) {
      channel.close();
      throw new IOException("the data directory " + path + " is in use by another process");
    }
    new StartReserve(path).releaseIfDiskFull();
    Files.deleteIfExists(path.resolve(READY_FILE));
    channel.truncate(0).write(StandardCharsets.UTF_8.encode("" + ProcessHandle.current().pid()));
    if (!readOptionalFile(IDENTITY_FILE).equals(identity)) {
      DurableFiles.replaceFile(identityFile, identity.getBytes(StandardCharsets.UTF_8));
    }
    if (ownerNames.isEmpty()) {
      Files.write(path.resolve(ownerName), new byte[0]);
      DurableFiles.syncPath(path);
    }
    DurableFiles.syncPath(parent);
  }

  /** Returns the level that {@code identity} names, unless that is absent or fails its checksum. */
  OptionalInt findFeatureLevel() {
    String identity = readOptionalFile(IDENTITY_FILE);
    Matcher version = VERSION_LINE.matcher(identity);
    boolean hasChecksum = identity.equals(appendChecksum(removeChecksum(identity)));
    int level = version.lookingAt() ? Integer.parseInt(version.group(1)) - VERSION_OFFSET : 0;
    return hasChecksum || (level > 0 && level < WireWriter.BASE_REVISION)
        ? OptionalInt.of(level)
        : OptionalInt.empty();
  }

  /** From now on, a release that lacks {@code level} refuses this claimed directory. */
  void storeFeatureLevel(int level) {
    String fields = formatVersionLine(level + VERSION_OFFSET) + ownerLines;
    try {
      DurableFiles.replaceFile(
          path.resolve(IDENTITY_FILE), appendChecksum(fields).getBytes(StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Makes the owning process end without a handover, as when the whole cluster stops. */
  void clearReady() {
    try {
      Files.deleteIfExists(path.resolve(READY_FILE));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Records that the owning process has joined the cluster. */
  void markReady() {
    try {
      Files.writeString(path.resolve(READY_FILE), "" + ProcessHandle.current().pid());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  boolean isReady(long processId) {
    return readOptionalFile(READY_FILE).equals("" + processId);
  }

  /** Returns whether another process holds the lock. */
  boolean isLocked() {
    if (readOptionalFile(LOCK_FILE).isEmpty()) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE))) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns the other process that holds the lock, if this one can identify it. The stored id is
   * that of the holder's own PID namespace, so here it may belong to an unrelated process.
   */
  Optional<ProcessHandle> findProcess() {
    String processId = readOptionalFile(LOCK_FILE);
    return isLocked() && processId.matches("[0-9]{1,18}")
        ? ProcessHandle.of(Long.parseLong(processId)).filter(this::hasOpenedLockFile)
        : Optional.empty();
  }

  /** A system without {@code /proc} has no PID namespaces. */
  private boolean hasOpenedLockFile(ProcessHandle process) {
    if (!Files.isDirectory(Path.of("/proc"))) {
      return true;
    }
    try (Stream<Path> descriptors = Files.list(Path.of("/proc", "" + process.pid(), "fd"))) {
      return descriptors.anyMatch(this::isLockFile);
    } catch (IOException | UncheckedIOException inaccessible) {
      return false;
    }
  }

  private boolean isLockFile(Path descriptor) {
    try {
      return Files.isSameFile(descriptor, path.resolve(LOCK_FILE));
    } catch (IOException closed) {
      return false;
    }
  }

  private boolean tryLock(FileChannel channel) {
    try {
      lock = channel.tryLock();
      return lock != null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private List<String> listOwnerNames() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(OWNER_PREFIX))
          .toList();
    }
  }

  /**
   * Returns whether {@code actual} fails its checksum, is malformed or has one wrong byte. A later
   * format version is damage only in the first case, because a later release may have written it.
   */
  private static boolean isDamaged(String actual, String expected) {
    if (actual.length() == appendChecksum(expected).length()) {
      return !actual.equals(appendChecksum(removeChecksum(actual)));
    }
    Matcher version = VERSION_LINE.matcher(actual);
    if (version.lookingAt() && Integer.parseInt(version.group(1)) > MAX_FORMAT_VERSION) {
      return false;
    }
    return !IDENTITY_SYNTAX.matcher(actual).matches() || findOnlyDifference(actual, expected) >= 0;
  }

  /**
   * Returns whether {@code actual} is an earlier release's identity with the expected node id and
   * one wrong byte elsewhere. Cluster ids are random, so that of another cluster differs in more.
   * Builds before the first release wrote the lower versions, so those are not damage.
   */
  private static boolean isDamagedWithIntactIds(String actual, String expected) {
    if (IntStream.range(1, LEGACY_FORMAT_VERSION)
        .anyMatch(version -> actual.startsWith(formatVersionLine(version)))) {
      return false;
    }
    List<String> candidates =
        IntStream.range(LEGACY_FORMAT_VERSION, MIN_FORMAT_VERSION)
            .mapToObj(
                version ->
                    expected.replace(
                        formatVersionLine(MIN_FORMAT_VERSION), formatVersionLine(version)))
            .toList();
    return !candidates.contains(actual)
        && candidates.stream()
            .mapToInt(candidate -> findOnlyDifference(actual, candidate))
            .anyMatch(index -> index >= 0 && index <= expected.lastIndexOf('='));
  }

  private static String appendChecksum(String fields) {
    int checksum = Checksums.computeCrc32c(fields.getBytes(StandardCharsets.UTF_8));
    return fields + "checksum=" + HexFormat.of().toHexDigits(checksum) + "\n";
  }

  private static String removeChecksum(String identity) {
    return CHECKSUM_LINE.matcher(identity).replaceFirst("");
  }

  /** Returns the index of the only differing character, or -1 unless there is exactly one. */
  private static int findOnlyDifference(String actual, String expected) {
    if (actual.length() != expected.length()) {
      return -1;
    }
    int[] indexes =
        IntStream.range(0, actual.length())
            .filter(index -> actual.charAt(index) != expected.charAt(index))
            .toArray();
    return indexes.length == 1 ? indexes[0] : -1;
  }

  private void checkIdentity(String actual, String expected) throws IOException {
    String upgraded = actual;
    for (int earlier = LEGACY_FORMAT_VERSION; earlier < MIN_FORMAT_VERSION; earlier++) {
      upgraded =
          upgraded.replace(formatVersionLine(earlier), formatVersionLine(MIN_FORMAT_VERSION));
    }
    if (!upgraded.equals(expected)) {
      boolean isSameFormat = upgraded.startsWith(expected.substring(0, expected.indexOf('\n') + 1));
      throw new IOException(
          "the data directory %s %s: it has [%s], but [%s] is expected%s"
              .formatted(
                  path,
                  isSameFormat ? "belongs to another cluster or node" : "has an unknown format",
                  actual.strip().replace('\n', ' '),
                  expected.strip().replace('\n', ' '),
                  describeLaterLevel()));
    }
  }

  private String describeLaterLevel() {
    int level = findFeatureLevel().orElse(0);
    return level > SoftwareRelease.CURRENT.maxLevel()
        ? ". The upgrade was finished, and "
            + SoftwareRelease.CURRENT.describeMismatch("this node", level)
        : "";
  }

  private static String formatVersionLine(int version) {
    return "format=" + version + "\n";
  }

  private String readOptionalFile(String name) {
    try {
      return new String(Files.readAllBytes(path.resolve(name)), StandardCharsets.UTF_8);
    } catch (NoSuchFileException absent) {
      return "";
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
