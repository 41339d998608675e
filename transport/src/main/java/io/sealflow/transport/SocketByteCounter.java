package io.sealflow.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Counts a connection's bytes ahead of TLS, which passes on only complete records. On a slow link,
 * one record takes longer than a peer may be silent.
 */
final class SocketByteCounter extends ChannelInboundHandlerAdapter {
  private long byteCount;
  private long decryptedByteCount;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    byteCount += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
  }

  long getByteCount() {
    return byteCount;
  }

  void recordPlaintext() {
    decryptedByteCount = byteCount;
  }

  /** Returns whether the latest read has completed no TLS record. */
  boolean isInsideRecord() {
    return byteCount > decryptedByteCount;
  }
}
