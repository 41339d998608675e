package io.sealflow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class SocketByteCounterTest {
  @Test
  void bytesWithoutPlaintextCountAsAnIncompleteRecord() {
    SocketByteCounter counter = new SocketByteCounter();
    EmbeddedChannel channel = new EmbeddedChannel(counter);

    channel.writeInbound(Unpooled.wrappedBuffer(new byte[1400]));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[600]));

    assertThat(counter.getByteCount()).isEqualTo(2000);
    assertThat(counter.isInsideRecord()).isTrue();
    counter.recordPlaintext();
    assertThat(counter.isInsideRecord()).isFalse();
    assertThat(channel.inboundMessages()).hasSize(2);
  }
}
