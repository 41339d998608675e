package io.sealflow.gateway.server;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the input of one connection from its I/O thread to the thread that serves it. The socket
 * is not read while the queue between them is full.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /**
   * From the previous response to the end of a request's headers. Common load balancers reuse a
   * connection that has been idle for up to 60 s.
   */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(75);

  /** Bounds the queue while the handler waits, as for the memory of a large body. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  /** Once the handler has taken this much of a body, decryption may run as far ahead of it. */
  private static final int UPLOAD_WINDOW_BYTES = 512 << 10;

  /** Added to the size of each queued object, so that empty ones count too. */
  private static final int OBJECT_BYTES = 256;

  record BodyPart(byte[] bytes, boolean isLast) {}

  final Channel channel;
  final @Nullable SSLEngine engine;
  private final HttpServer.Handler handler;

  /** Holds an {@link HttpRequest} and its {@link BodyPart}s, and at the end an IOException. */
  private final BlockingQueue<Object> input = new LinkedBlockingQueue<>();

  private final AtomicLong queuedBytes = new AtomicLong();

  /** The bytes that the handler has taken of the present request. */
  private volatile long takenBytes;

  /** When the connection was accepted, or its last response was started. */
  long lastWriteNanos = System.nanoTime();

  HttpConnection(Channel channel, @Nullable SSLEngine engine, HttpServer.Handler handler) {
    this.channel = channel;
    this.engine = engine;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Thread.startVirtualThread(this::serveRequests);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest) {
      addInput(message);
    } else if (message.decoderResult().isFailure()) {
      input.add(new IOException(message.decoderResult().cause()));
    } else if (message instanceof HttpContent part) {
      addInput(new BodyPart(ByteBufUtil.getBytes(part.content()), part instanceof LastHttpContent));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    input.add(new ClosedChannelException());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause);
  }

  /** Returns the next input. Closes the connection if that fails, or takes beyond the deadline. */
  <T> T takeInput(Class<T> type, long deadlineNanos) throws IOException {
    Object next;
    try {
      long remainingNanos = deadlineNanos - System.nanoTime();
      next = remainingNanos < 0 ? null : input.poll(remainingNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      next = new InterruptedIOException();
    }
    if (type.isInstance(next)) {
      long sizeBytes = getSize(next);
      takenBytes = next instanceof HttpRequest ? 0 : takenBytes + sizeBytes;
      long remainingBytes = queuedBytes.addAndGet(-sizeBytes);
      // Every pause is followed by this condition, at the latest when the queue is empty.
      if (remainingBytes <= MAX_QUEUED_BYTES / 2
          && remainingBytes + sizeBytes > MAX_QUEUED_BYTES / 2) {
        channel.eventLoop().execute(this::updateReading);
      }
      return type.cast(next);
    }
    IOException failure =
        next instanceof IOException cause
            ? cause
            : new SocketTimeoutException("the request has stalled");
    input.add(failure);
    close(failure);
    throw failure;
  }

  private void addInput(Object next) {
    queuedBytes.addAndGet(getSize(next));
    input.add(next);
    updateReading();
  }

  /** Runs on the I/O thread. */
  private void updateReading() {
    int maxBytes = takenBytes < UPLOAD_WINDOW_BYTES ? MAX_QUEUED_BYTES : UPLOAD_WINDOW_BYTES;
    channel.config().setAutoRead(queuedBytes.get() < maxBytes);
  }

  private static long getSize(Object queued) {
    if (queued instanceof BodyPart part) {
      return (long) OBJECT_BYTES + part.bytes.length;
    }
    HttpRequest request = (HttpRequest) queued;
    long sizeBytes = (long) OBJECT_BYTES + request.uri().length();
    for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      sizeBytes += (long) OBJECT_BYTES + header.getKey().length() + header.getValue().length();
    }
    return sizeBytes;
  }

  private void serveRequests() {
    try {
      HttpExchange exchange;
      do {
        exchange =
            new HttpExchange(
                this, takeInput(HttpRequest.class, System.nanoTime() + REQUEST_TIMEOUT.toNanos()));
        String violation = exchange.findViolation();
        if (violation == null) {
          handler.handleExchange(exchange);
        } else {
          exchange.sendText(400, "text/plain", violation + "\n");
        }
      } while (exchange.keepsConnection());
    } catch (IOException exception) {
      close(exception);
    } finally {
      var _ = channel.close();
    }
  }

  private void close(Throwable cause) {
    LOGGER.debug("Closing the HTTP connection of {}", channel.remoteAddress(), cause);
    var _ = channel.close();
  }
}
