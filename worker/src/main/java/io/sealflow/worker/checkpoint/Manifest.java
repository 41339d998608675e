package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The description of a checkpoint. A stored manifest implies that its files are durable and that
 * the output up to it is committed.
 *
 * @param fingerprint identifies the pipeline version and the poison decisions that are in effect
 * @param outputs in the order of the stage's outputs
 * @param files the state file, followed by the engine's spill files
 * @param hasNamedSections true only if an engine of another plan can read the state file
 * @param settledComponents those whose state other logic can continue
 * @param dependencies on the written logs among its inputs and outputs
 */
public record Manifest(
    String fingerprint,
    Frontier frontier,
    List<OutputPosition> outputs,
    List<StoredFile> files,
    @SinceRevision(3) boolean hasNamedSections,
    @SinceRevision(3) List<String> settledComponents,
    @SinceRevision(3) List<LogDependency> dependencies) {
  /** Ends the fingerprint if the jars' libraries have run where release 0.4.0 would run its own. */
  public static final String LIBRARY_MARK = "@jars";

  /**
   * Stores {@link #LIBRARY_MARK} among the settled components. Release 0.4.0 ignores it there, but
   * refuses an unknown fingerprint, and a node must be able to go back to that release.
   */
  public Manifest {
    if (fingerprint.endsWith(LIBRARY_MARK)) {
      fingerprint = fingerprint.replace(LIBRARY_MARK, "");
      settledComponents =
          Stream.concat(settledComponents.stream(), Stream.of(LIBRARY_MARK)).distinct().toList();
    }
  }

  /** An immutable file with its CRC-32C. */
  public record StoredFile(String name, long sizeBytes, int checksum) {
    boolean hasSameContents(StoredFile other) {
      return sizeBytes == other.sizeBytes && checksum == other.checksum;
    }
  }

  public StoredFile getStateFile() {
    return files.getFirst();
  }

  public List<String> getFileNames() {
    return files.stream().map(StoredFile::name).toList();
  }

  public boolean hasLibraryMark() {
    return settledComponents.contains(LIBRARY_MARK);
  }

  @Override
  public String fingerprint() {
    return hasLibraryMark() ? fingerprint + LIBRARY_MARK : fingerprint;
  }

  /** Returns the fingerprint without {@link #LIBRARY_MARK}. */
  public String getProgramFingerprint() {
    return fingerprint;
  }

  /** After another decision the result is not settled: it may hold records for a corrected jar. */
  public Manifest withFingerprint(String newFingerprint) {
    boolean isSameProgram =
        newFingerprint.replace(LIBRARY_MARK, "").equals(getProgramFingerprint());
    List<String> settled =
        settledComponents.stream()
            .filter(name -> isSameProgram && !name.equals(LIBRARY_MARK))
            .toList();
    return new Manifest(
        newFingerprint, frontier, outputs, files, hasNamedSections, settled, dependencies);
  }

  public long getSizeBytes() {
    return files.stream().mapToLong(StoredFile::sizeBytes).sum();
  }

  /** Returns whether this checkpoint resumes exactly at {@code input} and {@code outputOffsets}. */
  public boolean isAtPosition(Frontier input, long[] outputOffsets) {
    return frontier.hasReached(input)
        && input.hasReached(frontier)
        && IntStream.range(0, outputs.size())
            .allMatch(index -> outputs.get(index).offset() == outputOffsets[index]);
  }

  /** Returns whether this checkpoint resumes at or after {@code other} in every log. */
  public boolean hasReached(Manifest other) {
    return frontier.hasReached(other.frontier)
        && IntStream.range(0, outputs.size())
            .allMatch(index -> outputs.get(index).offset() >= other.outputs.get(index).offset());
  }
}
