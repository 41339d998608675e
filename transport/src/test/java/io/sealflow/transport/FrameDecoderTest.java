package io.sealflow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private final Random random = new Random(1);
  private final SpareBuffers<byte[]> spareBuffers = new SpareBuffers<>(buffer -> buffer.length);

  private final class Sender {
    final FrameDecoder decoder = new FrameDecoder(spareBuffers);
    int remainingFrameCount = 3;
    byte[] payload;
    ByteBuf frame;

    Sender() {
      drawFrame();
    }

    void drawFrame() {
      payload = new byte[random.nextInt(1 << random.nextInt(22))];
      random.nextBytes(payload);
      WireWriter body = new WireWriter();
      body.writeBytes(payload);
      frame = FrameDecoder.encodeFrame(body, new UnpooledByteBufAllocator(false));
    }
  }

  @Test
  void interleavedConnectionsGetTheirOwnFramesAndKeepNoLargeBuffer() {
    List<Sender> senders = new ArrayList<>();
    while (senders.size() < 100) {
      senders.add(new Sender());
    }
    while (!senders.isEmpty()) {
      Sender sender = senders.get(random.nextInt(senders.size()));
      int count = Math.min(sender.frame.readableBytes(), 1 + random.nextInt(100_000));
      WireReader body = sender.decoder.readFrame(sender.frame.readSlice(count));
      assertThat(body == null).isEqualTo(sender.frame.isReadable());
      if (body != null) {
        assertThat(body.readBytes()).isEqualTo(sender.payload);
        assertThat(sender.decoder.getBufferBytes())
            .isLessThanOrEqualTo(SpareBuffers.MAX_KEPT_BYTES);
        sender.frame.release();
        if (--sender.remainingFrameCount == 0) {
          senders.remove(sender);
        } else {
          sender.drawFrame();
        }
      }
    }
    long spareBytes = 0;
    for (byte[] buffer; (buffer = spareBuffers.takeBuffer()) != null; ) {
      spareBytes += buffer.length;
    }
    assertThat(spareBytes).isBetween(1L, (long) SpareBuffers.CAPACITY_BYTES);
  }
}
