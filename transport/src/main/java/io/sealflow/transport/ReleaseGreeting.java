package io.sealflow.transport;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;

/**
 * The start of a connection's first frame, whose layout never changes. Releases without feature
 * levels send only their wire version.
 *
 * @param featureLevel the cluster's, as far as the sender knows it
 */
record ReleaseGreeting(SoftwareRelease release, int featureLevel) {
  /** A wire version is a feature level plus this. */
  private static final int WIRE_VERSION_OFFSET = 4;

  private static final RecordCodec<ReleaseGreeting> CODEC = RecordCodec.of(ReleaseGreeting.class);

  void write(WireWriter writer) {
    writer.writeUnsigned(release.maxLevel() + WIRE_VERSION_OFFSET);
    CODEC.encode(this, writer);
  }

  /** Returns whether the rest of the frame has a known layout. */
  boolean precedesHello() {
    return release.maxLevel() >= WireWriter.BASE_REVISION;
  }

  static ReleaseGreeting read(WireReader reader) {
    int maxLevel = reader.readBounded(Integer.MAX_VALUE) - WIRE_VERSION_OFFSET;
    return maxLevel >= WireWriter.BASE_REVISION
        ? CODEC.decode(reader)
        : new ReleaseGreeting(
            new SoftwareRelease(SoftwareRelease.EARLY_VERSIONS, maxLevel, maxLevel), maxLevel);
  }
}
