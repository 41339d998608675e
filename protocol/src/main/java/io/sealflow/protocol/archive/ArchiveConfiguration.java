package io.sealflow.protocol.archive;

import io.sealflow.protocol.env.ObjectStore;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * How a node uses the archive.
 *
 * @param period between the starts of two restore points
 * @param transferCount the objects that an upload or a download may hold in the heap at once
 */
public record ArchiveConfiguration(ObjectStore store, Duration period, int transferCount) {
  /** The latest restore point is at most this old, plus the time that it takes to write one. */
  public static final Duration DEFAULT_PERIOD = Duration.ofSeconds(4);

  /** Returns an archive whose futures complete on {@code loop}. */
  public Archive openArchive(Executor loop) {
    return new Archive(store.completeOn(loop));
  }
}
