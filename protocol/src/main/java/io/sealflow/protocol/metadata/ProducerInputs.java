package io.sealflow.protocol.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest inputs that {@code sealflow produce} has sent under one producer name.
 *
 * @param revision rises with each change; a change that does not raise it has no effect
 * @param writerId the log's writer when the last input could be resumed, or 0. After any other
 *     writer, the sequence numbers that follow may belong to other events.
 * @param inputs oldest first
 */
public record ProducerInputs(
    int source, String producer, long revision, long writerId, List<Input> inputs)
    implements MetadataRecord {
  public static final int MAX_INPUT_COUNT = 256;

  /**
   * One run of the command.
   *
   * @param fingerprint identifies the files and their contents; null for a stream, which cannot be
   *     read twice
   */
  public record Input(@Nullable Long fingerprint, long firstSequence, boolean isComplete) {}

  public static RecordKey getKey(int source, String producer) {
    return new RecordKey(RecordKey.Kind.PRODUCER_INPUTS, source, 0, producer);
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, producer);
  }
}
