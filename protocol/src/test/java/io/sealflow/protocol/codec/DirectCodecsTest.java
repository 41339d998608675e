package io.sealflow.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.EntryDigests;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogMessages.AppendStatus;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Codec;
import io.sealflow.protocol.wire.CodecFactory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DirectCodecsTest {
  private final Random random = new Random(1);

  @Test
  void equalsTheDerivedCodecs() {
    for (int round = 0; round < 200; round++) {
      LogGroup.Kind kind = LogGroup.Kind.values()[round % LogGroup.Kind.values().length];
      LogId log = new LogGroup(kind, (int) drawLong()).getLog((int) drawLong());
      byte[] batch = new byte[random.nextInt(300)];
      random.nextBytes(batch);
      LogEntry events =
          new LogEntry.Events(
              drawLong(),
              drawLong(),
              drawLongs(),
              drawLongs(),
              batch,
              round % 2 == 0
                  ? null
                  : new EntryDigests(
                      drawLongs(),
                      batch,
                      drawLongs(),
                      (int) drawLong(),
                      (int) drawLong(),
                      drawLong()));
      List<LogEntry> entries =
          List.of(events, new LogEntry.Mark(SealMap.FULL), events).subList(0, random.nextInt(4));
      assertEqualEncodings(log);
      assertEqualEncodings(events);
      assertEqualEncodings(new LogPosition(log, drawLong()));
      FeedChunk.Range range =
          new FeedChunk.Range(
              (int) drawLong(), drawLong(), drawLong(), drawLong(), (int) drawLong());
      assertEqualEncodings(
          new FeedChunk(
              List.of(range, range).subList(0, random.nextInt(3)),
              batch,
              entries,
              new long[] {drawLong()},
              random.nextBoolean() ? null : new LogDependency(log, drawLong(), drawLong())));
      assertEqualEncodings(
          new Append(
              log, drawLong(), drawLong(), drawLong(), drawLong(), entries, random.nextBoolean()));
      assertEqualEncodings(
          new Acknowledgement(
              log,
              drawLong(),
              drawLong(),
              AppendStatus.values()[round % AppendStatus.values().length],
              drawLong(),
              random.nextBoolean(),
              random.nextBoolean(),
              "é".repeat(random.nextInt(3))));
    }
  }

  private long drawLong() {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private long[] drawLongs() {
    return random.longs(random.nextInt(3)).toArray();
  }

  private static void assertEqualEncodings(Object value) {
    Codec direct = CodecFactory.getCodec(value.getClass());
    WireWriter actual = new WireWriter();
    direct.write(value, actual);
    WireWriter expected = new WireWriter();
    CodecFactory.createRecordCodec(value.getClass()).write(value, expected);
    assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());

    WireReader reader = new WireReader(expected.toByteArray());
    assertThat(direct.read(reader)).usingRecursiveComparison().isEqualTo(value);
    assertThat(reader.hasRemaining()).isFalse();
  }
}
