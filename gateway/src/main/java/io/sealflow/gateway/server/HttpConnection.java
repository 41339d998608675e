package io.sealflow.gateway.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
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

  /** The heap of an idle connection: its TLS engine, its handlers and its thread's stack. */
  private static final int FIXED_BYTES = 28 << 10;

  /** The decoder's buffer for a line doubles, and is kept until the connection ends. */
  private static final int DECODER_BYTES_PER_HEAD_BYTE = 2;

  /** The shortest header has three bytes, and is decoded into three objects. */
  private static final int HEAP_BYTES_PER_HEADER_BYTE = 32;

  /** A body of up to this size, such as a seal, is never refused. */
  private static final int EXEMPT_BODY_BYTES = 4 << 10;

  private static final long NOT_WAITING = Long.MIN_VALUE;

  /**
   * A part of a body, whose {@code bytes} are null if it was refused.
   *
   * @param chunkBytes what it holds of {@link #bodyReservation}, as a part of the first chunk
   */
  record BodyPart(byte @Nullable [] bytes, int chunkBytes, boolean isLast) {}

  /** Precedes the decoder, and reserves what that holds of an incomplete head. */
  final class HeadCounter extends ChannelInboundHandlerAdapter {
    private long maxHeadBytes;
    private long reservedBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      undecodedBytes += ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
      maxHeadBytes = Math.max(maxHeadBytes, Math.max(undecodedBytes, lastHeadBytes));
      long byteCount =
          DECODER_BYTES_PER_HEAD_BYTE * maxHeadBytes
              + HEAP_BYTES_PER_HEADER_BYTE * Math.min(undecodedBytes, HttpServer.MAX_HEADER_BYTES);
      reservation.addBytes(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }

  final Channel channel;
  final @Nullable SSLEngine engine;
  final ConnectionMemory.Reservation reservation;
  final ConnectionMemory.Reservation bodyReservation;
  private final HttpServer.Handler handler;

  /** Holds an {@link HttpRequest} and its {@link BodyPart}s, and at the end an IOException. */
  private final BlockingQueue<Object> input = new LinkedBlockingQueue<>();

  private final AtomicLong queuedBytes = new AtomicLong();

  /** The bytes that the handler has taken of the present request. */
  private volatile long takenBytes;

  // Of the I/O thread: the input since the decoder's last output, and the last request's sizes.
  private long undecodedBytes;
  private long lastHeadBytes;
  private long receivedBodyBytes;

  /** Since when the handler has waited for the client's input, or for it to read a response. */
  private volatile long waitStartNanos = System.nanoTime();

  private volatile boolean isWriting;

  /** When the connection was accepted, or its last response was started. */
  long lastWriteNanos = System.nanoTime();

  HttpConnection(
      Channel channel,
      @Nullable SSLEngine engine,
      HttpServer.Handler handler,
      ConnectionMemory memory,
      ConnectionMemory bodyMemory) {
    Runnable closer =
        () -> close(new IOException("the connections exceed their share of the heap"));
    reservation = memory.createReservation(this::getWaitNanos, closer);
    bodyReservation = bodyMemory.createReservation(this::getWaitNanos, closer);
    this.channel = channel;
    this.engine = engine;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    reservation.addBytes(FIXED_BYTES);
    Thread.startVirtualThread(this::serveRequests);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    undecodedBytes = 0;
    if (message instanceof HttpRequest request) {
      lastHeadBytes = getTextBytes(request);
      receivedBodyBytes = 0;
      addInput(message);
    } else if (message.decoderResult().isFailure()) {
      input.add(new IOException(message.decoderResult().cause()));
    } else if (message instanceof HttpContent part) {
      addInput(createPart(part));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reservation.releaseBytes();
    bodyReservation.releaseBytes();
    input.add(new ClosedChannelException());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause);
  }

  /** Returns the next input. Closes the connection if that fails, or takes beyond the deadline. */
  <T> T takeInput(Class<T> type, long deadlineNanos) throws IOException {
    Object next;
    if (input.isEmpty()) {
      beginWait(false);
    }
    try {
      long remainingNanos = deadlineNanos - System.nanoTime();
      next = remainingNanos < 0 ? null : input.poll(remainingNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      next = new InterruptedIOException();
    }
    endWait();
    if (type.isInstance(next)) {
      long sizeBytes = getSize(next);
      reservation.addBytes(-getConnectionBytes(next));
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

  void beginWait(boolean isForWrite) {
    isWriting = isForWrite;
    waitStartNanos = System.nanoTime();
  }

  void endWait() {
    waitStartNanos = NOT_WAITING;
  }

  private long getWaitNanos() {
    long startNanos = waitStartNanos;
    return startNanos == NOT_WAITING ? 0 : System.nanoTime() - startNanos;
  }

  /** Until a handler has the first chunk of a body, none of its pools can count or refuse it. */
  private BodyPart createPart(HttpContent content) {
    int length = content.content().readableBytes();
    boolean isInFirstChunk = receivedBodyBytes < HttpExchange.FIRST_CHUNK_BYTES;
    receivedBodyBytes += length;
    // The handler's buffer doubles.
    int chunkBytes = isInFirstChunk && receivedBodyBytes > EXEMPT_BODY_BYTES ? 2 * length : 0;
    boolean isLast = content instanceof LastHttpContent;
    return bodyReservation.tryAddBytes(chunkBytes)
        ? new BodyPart(ByteBufUtil.getBytes(content.content()), chunkBytes, isLast)
        : new BodyPart(null, 0, isLast);
  }

  private static long getConnectionBytes(Object queued) {
    return queued instanceof BodyPart part && part.chunkBytes > 0 ? OBJECT_BYTES : getSize(queued);
  }

  private void addInput(Object next) {
    if (!isWriting) {
      // The handler's thread may not run for a while.
      endWait();
    }
    reservation.addBytes(getConnectionBytes(next));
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
      return (long) OBJECT_BYTES + (part.bytes == null ? 0 : part.bytes.length);
    }
    HttpRequest request = (HttpRequest) queued;
    return OBJECT_BYTES * (1L + request.headers().size()) + getTextBytes(request);
  }

  private static long getTextBytes(HttpRequest request) {
    long sizeBytes = request.uri().length();
    for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      sizeBytes += (long) header.getKey().length() + header.getValue().length();
    }
    return sizeBytes;
  }

  private void serveRequests() {
    try {
      for (boolean keepsConnection = true; keepsConnection; ) {
        keepsConnection = serveRequest();
      }
    } catch (IOException exception) {
      close(exception);
    } finally {
      var _ = channel.close();
    }
  }

  /** Returns whether the connection stays open. An idle one retains nothing of its last request. */
  private boolean serveRequest() throws IOException {
    HttpRequest request =
        takeInput(HttpRequest.class, System.nanoTime() + REQUEST_TIMEOUT.toNanos());
    // The exchange copies the request line into a URI.
    long headBytes = getSize(request) + request.uri().length();
    reservation.addBytes(headBytes);
    HttpExchange exchange = new HttpExchange(this, request);
    String violation = exchange.findViolation();
    if (violation == null) {
      handler.handleExchange(exchange);
    } else {
      exchange.sendText(400, "text/plain", violation + "\n");
    }
    exchange.releaseFirstChunk();
    exchange.setResponseBytes(0);
    reservation.addBytes(-headBytes);
    return exchange.keepsConnection();
  }

  private void close(Throwable cause) {
    LOGGER.debug("Closing the HTTP connection of {}", channel.remoteAddress(), cause);
    var _ = channel.close();
  }
}
