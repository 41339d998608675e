package io.sealflow.protocol.env;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A directory of files. An I/O error throws {@link java.io.UncheckedIOException}, which stops the
 * node. A created, renamed or deleted name is durable only after {@link #syncDirectory}.
 */
public interface Disk {
  /** Opens the file {@code name}, creating it if it is absent. */
  DiskFile openFile(String name);

  /** Returns the subdirectory {@code name}, creating it durably if it is absent. */
  Disk openDirectory(String name);

  /** Returns the sorted names of the files and subdirectories. */
  List<String> listNames();

  /** Renames a file atomically, replacing {@code newName}. */
  void rename(String oldName, String newName);

  /**
   * Deletes a file, or a subdirectory with its contents, if it exists. An open file loses its
   * contents too.
   */
  void delete(String name);

  /** Makes this directory's names durable, then runs {@code onDurable} on the event loop. */
  void syncDirectory(Runnable onDurable);

  long getFreeBytes();

  /** Returns the nodes' claims to the free bytes. */
  DiskClaims getClaims();

  /** Opens the memory that the machine keeps for the node whose data directory this is. */
  default MachineMemory openMachineMemory() {
    return MachineMemory.NONE;
  }

  /** Returns the size of the files in this directory and below it. It visits each of them. */
  long measureUsedBytes();

  /** Returns the feature level of the data directory. No file may be written at a later one. */
  int getFeatureLevel();

  /** Maps the immutable file {@code name}, of less than 2 GiB. An absent file counts as empty. */
  default FileMapping mapFile(String name) {
    try (DiskFile file = openFile(name)) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(0, bytes);
      return () -> bytes.duplicate().clear();
    }
  }

  /**
   * Creates {@code newName} with the contents of the immutable file {@code name} of {@code source},
   * as a hard link where that is possible. It is durable after a sync, as a written file is.
   */
  default void linkFile(Disk source, String name, String newName) {
    try (FileMapping original = source.mapFile(name);
        DiskFile copy = openFile(newName)) {
      copy.write(0, original.getBytes());
    }
  }
}
