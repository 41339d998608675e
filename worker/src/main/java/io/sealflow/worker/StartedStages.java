package io.sealflow.worker;

import io.sealflow.protocol.env.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The number of stages, of all pipeline versions, whose first placements this disk has followed. A
 * shard of such a stage that has no files here has run on another node or disk. The number and the
 * process that has written it are the name of an empty file.
 */
final class StartedStages {
  private static final String PREFIX = "started-stages-";

  private final Disk directory;
  private final long incarnation;
  private final long storedIncarnation;
  private @Nullable String name;

  StartedStages(Disk directory, long incarnation) {
    this.incarnation = incarnation;
    this.directory = directory;
    name =
        directory.listNames().stream()
            .filter(each -> each.matches(PREFIX + "\\d{1,9}_-?\\d{1,19}"))
            .findFirst()
            .orElse(null);
    storedIncarnation = name == null ? 0 : Long.parseLong(name.substring(name.indexOf('_') + 1));
  }

  /** Returns the last process that had run on this disk at the start of this one. */
  long getStoredIncarnation() {
    return storedIncarnation;
  }

  boolean containsStage(int stage) {
    return name == null || stage < parseCount(name);
  }

  /** A new disk has missed the start of the stages that exist when its node registers. */
  void initializeCount(int stageCount) {
    setCount(name == null ? stageCount : parseCount(name));
  }

  private static int parseCount(String name) {
    return Integer.parseInt(name.substring(PREFIX.length(), name.indexOf('_')));
  }

  void setCount(int stageCount) {
    String newName = PREFIX + stageCount + "_" + incarnation;
    if (newName.equals(name)) {
      return;
    }
    if (name == null) {
      directory.openFile(newName).close();
    } else {
      directory.rename(name, newName);
    }
    name = newName;
    directory.syncDirectory(() -> {});
  }
}
