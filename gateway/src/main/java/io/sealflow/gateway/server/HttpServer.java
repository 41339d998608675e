package io.sealflow.gateway.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server that handles the requests of each connection in turn, on a virtual thread. */
public final class HttpServer implements AutoCloseable {
  /** These threads encrypt and parse; each starts with its first connection. */
  private static final int MAX_IO_THREAD_COUNT = 4;

  /** All connections together may hold this fraction of the heap, and first chunks half as much. */
  private static final int HEAP_DIVISOR = 4;

  static final int MAX_HEADER_BYTES = 64 << 10;

  /** A request line may hold the cursor of a sink with thousands of logs. */
  private static final HttpDecoderConfig DECODER_LIMITS =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(384 << 10)
          .setMaxHeaderSize(MAX_HEADER_BYTES)
          .setMaxChunkSize(64 << 10);

  /** Answers one request, and may block. An exception closes the connection. */
  public interface Handler {
    void handleExchange(HttpExchange exchange) throws IOException;
  }

  private final EventLoopGroup group;
  private final Channel listener;

  /**
   * Starts listening. With {@code tls}, clients need TLS 1.3. A certificate is verified, but only
   * {@code handler} can require one.
   */
  public HttpServer(InetSocketAddress address, @Nullable SSLContext tls, Handler handler)
      throws IOException {
    this(address, tls, handler, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  HttpServer(
      InetSocketAddress address, @Nullable SSLContext tls, Handler handler, long capacityBytes)
      throws IOException {
    ConnectionMemory memory = new ConnectionMemory(capacityBytes);
    // Separate, so that a burst of bodies closes no idle connection.
    ConnectionMemory bodyMemory = new ConnectionMemory(capacityBytes / 2);
    int threadCount = Math.min(MAX_IO_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("http"), NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    startConnection(channel, tls, handler, memory, bodyMemory);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw binding.cause() instanceof IOException cause ? cause : new IOException(binding.cause());
    }
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static void startConnection(
      Channel channel,
      @Nullable SSLContext tls,
      Handler handler,
      ConnectionMemory memory,
      ConnectionMemory bodyMemory) {
    SSLEngine engine = tls == null ? null : tls.createSSLEngine();
    if (engine != null) {
      engine.setUseClientMode(false);
      engine.setEnabledProtocols(new String[] {"TLSv1.3"});
      engine.setWantClientAuth(true);
      // The signatures of a handshake would delay the other connections of an I/O thread.
      SslHandler encryption = new SslHandler(engine, Thread::startVirtualThread);
      // The timeout of the first request covers the handshake.
      encryption.setHandshakeTimeoutMillis(0);
      channel.pipeline().addLast(encryption);
    }
    HttpConnection connection = new HttpConnection(channel, engine, handler, memory, bodyMemory);
    channel
        .pipeline()
        .addLast(
            connection.new HeadCounter(),
            new HttpServerCodec(DECODER_LIMITS),
            new HttpServerExpectContinueHandler(),
            connection);
  }
}
