package io.sealflow.protocol.seal;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.Arrays;

/**
 * A {@link SealStep} that is kept encoded. Inside another record it consists of only its bytes,
 * which have the revision of that record.
 */
public record EncodedStep(int revision, byte[] bytes) {
  private static final RecordCodec<SealStep> CODEC = RecordCodec.of(SealStep.class);

  /** The revision that ends with {@link SealStep#isMinor}. */
  private static final int MINOR_STEP_REVISION = 4;

  public static EncodedStep encode(SealStep step, int revision) {
    return new EncodedStep(revision, CODEC.encode(step, revision));
  }

  public static EncodedStep read(WireReader reader) {
    return new EncodedStep(reader.getRevision(), reader.readBytes());
  }

  public void write(WireWriter writer) {
    writer.writeBytes(
        revision == writer.getRevision() ? bytes : CODEC.encode(decode(), writer.getRevision()));
  }

  public SealStep decode() {
    // Release 0.4.0 has copied steps of earlier revisions into its snapshots. They lack only the
    // last byte, and a zero in its position reads as a major step.
    return revision == MINOR_STEP_REVISION
        ? CODEC.decode(new WireReader(Arrays.copyOf(bytes, bytes.length + 1)), revision)
        : CODEC.decode(bytes, revision);
  }
}
