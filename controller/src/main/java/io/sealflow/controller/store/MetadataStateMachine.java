package io.sealflow.controller.store;

import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.bytes.WireWriter;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.SnapshotParts;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SinceRevision;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Applies committed commands to a controller's copy of the metadata. */
public final class MetadataStateMachine {
  /** The first byte of every command and snapshot. */
  public static final int FORMAT_VERSION = 6;

  /** The version before any component had a {@link SinceRevision}. */
  private static final int FIRST_REVISION_VERSION = 3;

  /** The result of the command {@code commandId}. */
  public record Outcome(long commandId, boolean applied) {}

  private final ClusterMetadata metadata = new ClusterMetadata();

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public static byte[] encodeCommand(Transaction transaction, long commandId) {
    return encode(Command.class, transaction.toCommand(commandId));
  }

  public Outcome applyCommand(byte[] bytes) {
    Command command = decode(Command.class, bytes);
    boolean isApplicable = command.isApplicable(metadata);
    if (isApplicable) {
      metadata.applyDelta(metadata.getVersion() + 1, command.delta());
    }
    return new Outcome(command.commandId(), isApplicable);
  }

  public byte[] createSnapshot() {
    SnapshotParts parts = new SnapshotParts(metadata.createSnapshot(MetadataScope.NODE));
    List<SnapshotParts.Part> encoded = new ArrayList<>(List.of(parts.encodePart(0)));
    while (!encoded.getLast().isLast()) {
      encoded.add(parts.encodePart(encoded.getLast().getEndOffset()));
    }

    ByteBuffer buffer =
        ByteBuffer.allocate(1 + encoded.getLast().getEndOffset()).put((byte) FORMAT_VERSION);
    encoded.forEach(part -> buffer.put(part.bytes()));
    return buffer.array();
  }

  public void restoreSnapshot(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int revision = readRevision(reader);
    List<MetadataSnapshot> parts = new ArrayList<>();
    do {
      parts.add(RecordCodec.of(MetadataSnapshot.class).decode(reader, revision));
    } while (reader.hasRemaining());
    metadata.installSnapshot(SnapshotParts.joinParts(parts));
  }

  private static <T> byte[] encode(Class<T> type, T value) {
    WireWriter writer = new WireWriter();
    writer.writeByte(FORMAT_VERSION);
    RecordCodec.of(type).encode(value, writer);
    return writer.toByteArray();
  }

  private static <T> T decode(Class<T> type, byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    return RecordCodec.of(type).decode(reader, readRevision(reader));
  }

  private static int readRevision(WireReader reader) {
    int version = reader.readByte();
    if (version < FIRST_REVISION_VERSION || version > FORMAT_VERSION) {
      throw new WireFormatException(
          "the controller data has format version %d, but this release reads only versions %d to %d"
              .formatted(version, FIRST_REVISION_VERSION, FORMAT_VERSION));
    }
    return SinceRevision.FIRST + version - FIRST_REVISION_VERSION;
  }
}
