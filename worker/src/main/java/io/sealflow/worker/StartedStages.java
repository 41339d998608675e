package io.sealflow.worker;

import io.sealflow.protocol.env.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The number of stages, of all pipeline versions, whose first placements this disk has followed. A
 * shard of such a stage that has no files here has run on another node or disk. The number is the
 * name of an empty file.
 */
final class StartedStages {
  private static final String PREFIX = "started-stages-";

  private final Disk directory;
  private @Nullable String name;

  StartedStages(Disk directory) {
    this.directory = directory;
    name =
        directory.listNames().stream()
            .filter(each -> each.matches(PREFIX + "\\d{1,9}"))
            .findFirst()
            .orElse(null);
  }

  boolean containsStage(int stage) {
    return name == null || stage < Integer.parseInt(name.substring(PREFIX.length()));
  }

  /** A new disk has missed the start of the stages that exist when its node registers. */
  void initializeCount(int stageCount) {
    if (name == null) {
      setCount(stageCount);
    }
  }

  void setCount(int stageCount) {
    String newName = PREFIX + stageCount;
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
