package io.sealflow.store;

import io.sealflow.protocol.memory.MemoryReservation;
import java.util.concurrent.Executor;

/** A batch that is being written as a run. Lookups read it from the heap meanwhile. */
final class PendingWrite {
  final WriteBatch batch;

  private final RunDirectory directory;
  private final long fileNumber;
  private final MemoryReservation memory;
  private final BackgroundTask<RunFileWriter.Result> task;

  /** Takes over {@code memory}, which is for {@code batch}. */
  PendingWrite(
      WriteBatch batch, RunDirectory directory, Executor executor, MemoryReservation memory) {
    this.batch = batch;
    this.directory = directory;
    this.memory = memory;
    fileNumber = directory.allocateFileNumber();
    task = new BackgroundTask<>(executor, this::writeFile);
  }

  private RunFileWriter.Result writeFile() {
    try (RunFileWriter writer =
        new RunFileWriter(directory.getDisk(), fileNumber, batch.getEntryCount())) {
      batch.visitEntries(writer::addEntry);
      return writer.finishFile();
    }
  }

  boolean isDone() {
    return task.isDone();
  }

  /** Waits for the file, and returns it as a run. */
  Run awaitRun() {
    Run run = new Run();
    run.addExtent(directory.installFile(task.awaitResult()));
    memory.close();
    return run;
  }

  void discardFile() {
    task.cancelWork();
    memory.close();
    directory.deleteScratchFile(fileNumber);
  }
}
