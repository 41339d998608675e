package io.sealflow.protocol.metadata;

import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest inputs that {@code sealflow produce} has sent under one producer name.
 *
 * @param revision rises with each change; a change that does not raise it has no effect
 * @param writerId the latest session that has sent the last input, or 0 if that cannot be resumed
 * @param lastSequence the last sequence number at the end of that session. The input can be resumed
 *     while no session has used a higher one.
 * @param inputs oldest first
 * @param owner the only opener of a name whose sequence numbers are positions in an external input
 * @param externalInput that input, if its owner has identified it
 */
public record ProducerInputs(
    int source,
    String producer,
    long revision,
    long writerId,
    long lastSequence,
    List<Input> inputs,
    @SinceRevision(3) @Nullable String owner,
    @SinceRevision(3) @Nullable ExternalInput externalInput,
    @SinceRevision(4) KnownFiles knownFiles)
    implements MetadataRecord {
  public static final int MAX_INPUT_COUNT = 256;

  public ProducerInputs {
    knownFiles = Objects.requireNonNullElse(knownFiles, KnownFiles.EMPTY);
  }

  /**
   * An input such as a Kafka topic. A {@code name} has one {@code id} at a time, and a new one once
   * it is recreated.
   */
  public record ExternalInput(String name, String id) {
    public boolean replaces(@Nullable ExternalInput earlier) {
      return earlier != null && name.equals(earlier.name) && !id.equals(earlier.id);
    }
  }

  /**
   * The lines of one command, and of its repetitions.
   *
   * @param fingerprint identifies the files and their contents; null for a stream, which cannot be
   *     read twice
   * @param startMillis the wall clock time of the first attempt; later event times advance no seal
   * @param attempts in sequence order; each lasts until the next one
   * @param files null for a stream, and if the single files are unknown
   * @param endSequence no line was saved under this number or a later one, which malformed last
   *     lines leave to other input; null if unknown
   */
  public record Input(
      @Nullable Long fingerprint,
      long firstSequence,
      boolean isComplete,
      long startMillis,
      List<Attempt> attempts,
      @SinceRevision(3) @Nullable FileSet files,
      @SinceRevision(3) @Nullable Long endSequence) {
    public Input(
        @Nullable Long fingerprint,
        long firstSequence,
        boolean isComplete,
        long startMillis,
        List<Attempt> attempts,
        @Nullable FileSet files) {
      this(fingerprint, firstSequence, isComplete, startMillis, attempts, files, null);
    }

    public Input(
        @Nullable Long fingerprint,
        long firstSequence,
        boolean isComplete,
        long startMillis,
        List<Attempt> attempts) {
      this(fingerprint, firstSequence, isComplete, startMillis, attempts, null);
    }

    /** Returns whether its files are known only by their fingerprints. */
    public boolean precedesKnownFiles() {
      return files == null ? fingerprint != null : !files.usesKnownFiles;
    }

    /** Releases before 25aab069 stored no files, but an input of one file has its fingerprint. */
    public List<Long> getSentFingerprints() {
      if (files != null) {
        return files.sent;
      }
      return fingerprint == null ? List.of() : List.of(fingerprint);
    }

    public List<FilePart> getParts() {
      return files == null ? List.of() : files.parts;
    }

    public Input withEndSequence(@Nullable Long sequence) {
      return new Input(
          fingerprint, firstSequence, isComplete, startMillis, attempts, files, sequence);
    }
  }

  /**
   * The fingerprints of an input's single files.
   *
   * @param skipped those that an earlier input had sent completely; only release 25aab069 lists
   *     them
   * @param isFromEarlierRelease whether a release that stored no files began the input
   * @param usesKnownFiles false if a release without {@link KnownFiles} began the input
   * @param parts one for each of {@code sent}; once the input is complete, only those that skip
   *     lines
   */
  public record FileSet(
      List<Long> sent,
      List<Long> skipped,
      boolean isFromEarlierRelease,
      @SinceRevision(4) boolean usesKnownFiles,
      @SinceRevision(4) List<FilePart> parts) {}

  /** The lines of one file that an input sends: all of {@code contents} but the first ones. */
  public record FilePart(long pathHash, KnownFiles.Contents contents, long skippedLineCount) {}

  /**
   * One session that has sent new lines of an input. With the lines, it determines which were late.
   *
   * @param sealedRegion the producer's marks at {@code firstSequence}
   * @param maxLatenessMillis null if the session sealed nothing while it sent
   * @param ignoresOutliers false if the session sealed behind the highest time of all lines
   */
  public record Attempt(
      long firstSequence,
      SealMap sealedRegion,
      @Nullable Long maxLatenessMillis,
      @SinceRevision(4) boolean ignoresOutliers) {
    public Attempt(long firstSequence, SealMap sealedRegion, @Nullable Long maxLatenessMillis) {
      this(firstSequence, sealedRegion, maxLatenessMillis, true);
    }
  }

  /** Returns the record of {@code producer}, which is empty if none is stored. */
  public static ProducerInputs getRecord(ClusterMetadata metadata, int source, String producer) {
    ProducerInputs stored = metadata.getRecord(getKey(source, producer), ProducerInputs.class);
    return stored == null
        ? new ProducerInputs(
            source,
            producer,
            0,
            0,
            ProducerState.NO_SEQUENCE,
            List.of(),
            null,
            null,
            KnownFiles.EMPTY)
        : stored;
  }

  public ProducerInputs withLastSequence(long sequence) {
    return new ProducerInputs(
        source, producer, revision, writerId, sequence, inputs, owner, externalInput, knownFiles);
  }

  public ProducerInputs withWriterId(long id) {
    return new ProducerInputs(
        source, producer, revision, id, lastSequence, inputs, owner, externalInput, knownFiles);
  }

  public ProducerInputs withOwner(@Nullable String newOwner, @Nullable ExternalInput input) {
    return new ProducerInputs(
        source, producer, revision, writerId, lastSequence, inputs, newOwner, input, knownFiles);
  }

  public static RecordKey getKey(int source, String producer) {
    return new RecordKey(RecordKey.Kind.PRODUCER_INPUTS, source, 0, producer);
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, producer);
  }
}
