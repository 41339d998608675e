package io.sealflow.protocol.codec;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.Codec;
import io.sealflow.protocol.wire.CodecFactory;
import io.sealflow.protocol.wire.ScalarCodecs;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a {@link FeedChunk} without reflection, because each shard of each stage gets a range for
 * every log. The bytes equal those of the derived codec.
 */
final class FeedChunkCodec {
  private FeedChunkCodec() {}

  static Codec create(String layout) {
    Codec entryCodec = CodecFactory.getCodec(LogEntry.class);
    return Codec.<FeedChunk>of(
        layout,
        (chunk, writer) -> writeChunk(chunk, entryCodec, writer),
        reader -> readChunk(entryCodec, reader));
  }

  private static void writeChunk(FeedChunk chunk, Codec entryCodec, WireWriter writer) {
    writer.writeUnsigned(chunk.ranges().size());
    for (Range range : chunk.ranges()) {
      writer.writeSigned(range.logIndex());
      writer.writeSigned(range.fromOffset());
      writer.writeSigned(range.toOffset());
      writer.writeSigned(range.completedStep());
      writer.writeSigned(range.rowCount());
    }
    writer.writeBytes(chunk.batch());
    DirectCodecs.writeEntries(chunk.entries(), entryCodec, writer);
    ScalarCodecs.writeLongs(chunk.epochs(), writer);
    ScalarCodecs.writeBoolean(chunk.cuts() != null, writer);
    if (chunk.cuts() != null) {
      CodecFactory.getCodec(LogDependency.class).write(chunk.cuts(), writer);
    }
  }

  private static FeedChunk readChunk(Codec entryCodec, WireReader reader) {
    List<Range> ranges = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      ranges.add(
          new Range(
              ScalarCodecs.readInt(reader),
              reader.readSigned(),
              reader.readSigned(),
              reader.readSigned(),
              ScalarCodecs.readInt(reader)));
    }
    byte[] batch = reader.readBytes();
    return new FeedChunk(
        ranges,
        batch,
        DirectCodecs.readEntries(entryCodec, reader),
        ScalarCodecs.readLongs(reader),
        ScalarCodecs.readBoolean(reader)
            ? (LogDependency) CodecFactory.getCodec(LogDependency.class).read(reader)
            : null);
  }
}
