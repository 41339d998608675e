package io.sealflow.node;

import com.sun.security.auth.module.UnixSystem;
import io.sealflow.protocol.env.MachineMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link MachineMemory} in a file of a tmpfs, which the first write creates. */
final class TmpfsMemory implements MachineMemory {
  static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

  private static final Logger LOGGER = LoggerFactory.getLogger(TmpfsMemory.class);
  private static final int SLOT_BYTES = SLOT_LENGTH * Long.BYTES;
  private static final Set<PosixFilePermission> PERMISSIONS =
      PosixFilePermissions.fromString("rw-------");

  private final Path path;
  private final ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
  private @Nullable FileChannel channel;
  private boolean isDisabled;

  /** Names the file in {@code tmpfsDirectory} after the node's {@code dataDirectory}. */
  TmpfsMemory(Path tmpfsDirectory, Path dataDirectory) {
    String key = dataDirectory.toAbsolutePath().normalize().toString();
    path =
        tmpfsDirectory.resolve(
            "sealflow-" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public List<long[]> readSlots() {
    List<long[]> slots = new ArrayList<>();
    if (Files.exists(path)) {
      try (FileChannel file = openFile()) {
        var values = ByteBuffer.wrap(Channels.newInputStream(file).readAllBytes()).asLongBuffer();
        while (values.remaining() >= SLOT_LENGTH) {
          slots.add(new long[SLOT_LENGTH]);
          values.get(slots.getLast());
        }
      } catch (IOException | UnsupportedOperationException exception) {
        disable(exception);
      }
    }
    return slots;
  }

  @Override
  public void writeSlot(int index, long[] values) {
    if (isDisabled) {
      return;
    }
    try {
      if (channel == null) {
        channel = openFile();
      }
      slot.clear().asLongBuffer().put(values);
      if (channel.write(slot, (long) index * SLOT_BYTES) != SLOT_BYTES) {
        throw new IOException("incomplete write of slot " + index);
      }
    } catch (IOException | UnsupportedOperationException exception) {
      disable(exception);
    }
  }

  private FileChannel openFile() throws IOException {
    requireTmpfs(path.resolveSibling("."));
    FileChannel file =
        FileChannel.open(
            path,
            Set.of(
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PERMISSIONS));
    // Every user can create files in the directory.
    int ownerId = (Integer) Files.getAttribute(path, "unix:uid", LinkOption.NOFOLLOW_LINKS);
    if (Integer.toUnsignedLong(ownerId) != new UnixSystem().getUid()
        || !Files.getPosixFilePermissions(path, LinkOption.NOFOLLOW_LINKS).equals(PERMISSIONS)) {
      file.close();
      throw new IOException("the file is not private to this user");
    }
    return file;
  }

  /**
   * A disk could be rolled back with the journal, and its old slots would then vouch for it. {@link
   * Files#getFileStore} would report a tmpfs that another mount hides.
   */
  private static void requireTmpfs(Path directory) throws IOException {
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    long major = (device >>> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >>> 12) & 0xfff00);
    Pattern mount = Pattern.compile("\\d+ \\d+ " + major + ":" + minor + " .* - tmpfs .*");
    if (Files.readAllLines(Path.of("/proc/self/mountinfo"), StandardCharsets.ISO_8859_1).stream()
        .noneMatch(mount.asMatchPredicate())) {
      throw new IOException("the directory is not on a tmpfs");
    }
  }

  /** Discards the slots, which would become outdated. If that fails too, the node stops. */
  private void disable(Exception cause) {
    isDisabled = true;
    LOGGER.warn(
        "Cannot use {}, so after a restart the controllers, or the logs of producer credentials, may wait for a third replica: {}",
        path,
        cause.toString());
    if (channel != null) {
      try (FileChannel file = channel) {
        file.truncate(0);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
