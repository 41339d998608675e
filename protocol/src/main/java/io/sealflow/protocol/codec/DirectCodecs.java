package io.sealflow.protocol.codec;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.EntryDigests;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogMessages.AppendStatus;
import io.sealflow.protocol.seal.EncodedStep;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealMapCodec;
import io.sealflow.protocol.wire.Codec;
import io.sealflow.protocol.wire.CodecFactory;
import io.sealflow.protocol.wire.CodecOverrides;
import io.sealflow.protocol.wire.ScalarCodecs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Encodes without reflection the records of which messages carry one for each entry or log. The
 * bytes equal those of the derived codecs.
 */
public final class DirectCodecs implements CodecOverrides {
  private static final LogGroup.Kind[] KINDS = LogGroup.Kind.values();
  private static final AppendStatus[] STATUSES = AppendStatus.values();

  @Override
  public Codec selectCodec(Class<?> type, Supplier<Codec> derived) {
    if (type == SealMap.class) {
      return Codec.of("sealmap", SealMapCodec::encode, SealMapCodec::decode);
    } else if (type == EncodedStep.class) {
      return Codec.of("bytes", EncodedStep::write, EncodedStep::read);
    }
    return specializeCodec(type, derived.get());
  }

  /** Returns the direct codec of {@code type}, or {@code derived} if it has none. */
  static Codec specializeCodec(Class<?> type, Codec derived) {
    String layout = derived.layout();
    if (type == LogId.class) {
      return Codec.of(layout, DirectCodecs::writeLog, DirectCodecs::readLog);
    } else if (type == LogPosition.class) {
      return Codec.of(layout, DirectCodecs::writePosition, DirectCodecs::readPosition);
    } else if (type == FeedChunk.class) {
      return FeedChunkCodec.create(layout);
    } else if (type == LogEntry.Events.class) {
      return Codec.of(layout, DirectCodecs::writeEvents, DirectCodecs::readEvents);
    } else if (type == Acknowledgement.class) {
      return Codec.of(
          layout, DirectCodecs::writeAcknowledgement, DirectCodecs::readAcknowledgement);
    } else if (type == Append.class) {
      Codec entryCodec = CodecFactory.getCodec(LogEntry.class);
      return Codec.<Append>of(
          layout,
          (append, writer) -> writeAppend(append, entryCodec, writer),
          reader -> readAppend(entryCodec, reader));
    }
    return derived;
  }

  private static void writeLog(LogId log, WireWriter writer) {
    writer.writeUnsigned(log.group().kind().ordinal());
    writer.writeSigned(log.group().index());
    writer.writeSigned(log.index());
  }

  private static LogId readLog(WireReader reader) {
    LogGroup.Kind kind = KINDS[reader.readBounded(KINDS.length - 1)];
    return new LogId(
        new LogGroup(kind, ScalarCodecs.readInt(reader)), ScalarCodecs.readInt(reader));
  }

  private static void writePosition(LogPosition position, WireWriter writer) {
    writeLog(position.log(), writer);
    writer.writeSigned(position.offset());
  }

  private static LogPosition readPosition(WireReader reader) {
    return new LogPosition(readLog(reader), reader.readSigned());
  }

  private static void writeEvents(LogEntry.Events events, WireWriter writer) {
    writer.writeSigned(events.firstSequence());
    writer.writeSigned(events.lastSequence());
    ScalarCodecs.writeLongs(events.refusedSequences(), writer);
    ScalarCodecs.writeLongs(events.skippedRanges(), writer);
    writer.writeBytes(events.batch());
    EntryDigests digests = events.digests();
    writer.writeByte(digests == null ? 0 : 1);
    if (digests != null) {
      ScalarCodecs.writeLongs(digests.savedRanges(), writer);
      writer.writeBytes(digests.hashes());
      ScalarCodecs.writeLongs(digests.requestStarts(), writer);
      writer.writeSigned(digests.fieldCount());
      writer.writeSigned(digests.inputRevision());
      writer.writeSigned(digests.acknowledgedSequence());
    }
  }

  private static LogEntry.Events readEvents(WireReader reader) {
    return new LogEntry.Events(
        reader.readSigned(),
        reader.readSigned(),
        ScalarCodecs.readLongs(reader),
        ScalarCodecs.readLongs(reader),
        reader.readBytes(),
        reader.readBounded(1) == 0 ? null : readDigests(reader));
  }

  private static EntryDigests readDigests(WireReader reader) {
    return new EntryDigests(
        ScalarCodecs.readLongs(reader),
        reader.readBytes(),
        ScalarCodecs.readLongs(reader),
        ScalarCodecs.readInt(reader),
        ScalarCodecs.readInt(reader),
        reader.readSigned());
  }

  private static void writeAppend(Append append, Codec entryCodec, WireWriter writer) {
    writeLog(append.log(), writer);
    writer.writeSigned(append.writerId());
    writer.writeSigned(append.segmentNumber());
    writer.writeSigned(append.committedOffset());
    writer.writeSigned(append.firstOffset());
    writeEntries(append.entries(), entryCodec, writer);
    ScalarCodecs.writeBoolean(append.acknowledgementRequested(), writer);
  }

  private static Append readAppend(Codec entryCodec, WireReader reader) {
    LogId log = readLog(reader);
    long writerId = reader.readSigned();
    long segmentNumber = reader.readSigned();
    long committedOffset = reader.readSigned();
    long firstOffset = reader.readSigned();
    List<LogEntry> entries = readEntries(entryCodec, reader);
    return new Append(
        log,
        writerId,
        segmentNumber,
        committedOffset,
        firstOffset,
        entries,
        ScalarCodecs.readBoolean(reader));
  }

  static void writeEntries(List<LogEntry> entries, Codec entryCodec, WireWriter writer) {
    writer.writeUnsigned(entries.size());
    for (LogEntry entry : entries) {
      entryCodec.write(entry, writer);
    }
  }

  static List<LogEntry> readEntries(Codec entryCodec, WireReader reader) {
    List<LogEntry> entries = new ArrayList<>(2);
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      entries.add((LogEntry) requireNonNull(entryCodec.read(reader)));
    }
    return entries;
  }

  private static void writeAcknowledgement(Acknowledgement acknowledgement, WireWriter writer) {
    writeLog(acknowledgement.log(), writer);
    writer.writeSigned(acknowledgement.writerId());
    writer.writeSigned(acknowledgement.segmentNumber());
    writer.writeUnsigned(acknowledgement.status().ordinal());
    writer.writeSigned(acknowledgement.durableOffset());
    ScalarCodecs.writeBoolean(acknowledgement.hasCredit(), writer);
    ScalarCodecs.writeBoolean(acknowledgement.rollAdvised(), writer);
    writer.writeString(acknowledgement.reason());
  }

  private static Acknowledgement readAcknowledgement(WireReader reader) {
    return new Acknowledgement(
        readLog(reader),
        reader.readSigned(),
        reader.readSigned(),
        STATUSES[reader.readBounded(STATUSES.length - 1)],
        reader.readSigned(),
        ScalarCodecs.readBoolean(reader),
        ScalarCodecs.readBoolean(reader),
        reader.readString());
  }
}
