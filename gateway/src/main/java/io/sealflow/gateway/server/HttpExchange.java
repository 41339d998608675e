package io.sealflow.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.sealflow.gateway.server.HttpConnection.BodyPart;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One request and its response. The methods block, and are for the thread of the handler. */
public final class HttpExchange {
  /** A transfer of a body that has not advanced for this long ends its connection. */
  public static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /** The start of a body, which the server counts until {@link #releaseFirstChunk}. */
  public static final int FIRST_CHUNK_BYTES = 64 << 10;

  /** The server had no heap for a body's first chunk. The request can still be answered. */
  public static final class BodyRefusedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private static final int WRITE_BYTES = 256 << 10;

  /** The channel's high water mark bounds the unsent responses of up to this size. */
  private static final int UNAWAITED_BYTES = 16 << 10;

  private final HttpConnection connection;
  private final HttpRequest request;
  private final HttpResponse response =
      new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
  private @Nullable URI uri;
  private boolean hasBodyEnded;
  private long deadlineNanos;
  private long chunkBytes;
  private long responseBytes;
  private BooleanSupplier mayExtendDeadline = () -> true;
  private BooleanSupplier mayAbortResponse = () -> true;

  HttpExchange(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    hasBodyEnded = request.decoderResult().isFailure();
    restartDeadline();
  }

  public String getMethod() {
    return request.method().name();
  }

  public URI getUri() {
    uri = uri != null ? uri : URI.create(request.uri());
    return uri;
  }

  public @Nullable String getHeader(String name) {
    return request.headers().get(name);
  }

  public SSLSession getSslSession() {
    return Objects.requireNonNull(connection.engine).getSession();
  }

  /**
   * Returns a lower bound of the time at which a client without pipelining has sent the request: it
   * has awaited the TLS handshake and the previous response.
   */
  public long getMinSendNanos() {
    return connection.lastWriteNanos;
  }

  public boolean isClientConnected() {
    return connection.channel.isActive();
  }

  /**
   * Changes when {@link #TRANSFER_TIMEOUT} ends a transfer.
   *
   * @param extendsDeadline whether progress restarts the timeout
   * @param abortsResponse whether the timeout applies to the response
   */
  public void setTransferPolicy(BooleanSupplier extendsDeadline, BooleanSupplier abortsResponse) {
    mayExtendDeadline = extendsDeadline;
    mayAbortResponse = abortsResponse;
  }

  /** Called after a wait that the client has not caused. */
  public void restartDeadline() {
    deadlineNanos = System.nanoTime() + TRANSFER_TIMEOUT.toNanos();
  }

  /**
   * Declares the heap of a response that no pool of the handler counts. If the connections hold too
   * much, this may close the connection.
   */
  public void setResponseBytes(long byteCount) {
    connection.reservation.addBytes(byteCount - responseBytes);
    responseBytes = byteCount;
  }

  /** Declares that the handler has dropped the parts that it has read, or counts them itself. */
  public void releaseFirstChunk() {
    connection.bodyReservation.addBytes(-chunkBytes);
    chunkBytes = 0;
  }

  /**
   * Returns the next bytes of the request's body, or null at its end.
   *
   * @throws BodyRefusedException only within the first {@link #FIRST_CHUNK_BYTES}
   */
  public byte @Nullable [] readBodyPart() throws IOException {
    if (hasBodyEnded) {
      return null;
    }
    byte[] bytes = takeBodyPart().bytes();
    if (bytes == null) {
      throw new BodyRefusedException();
    }
    return bytes;
  }

  public void setResponseHeader(String name, String value) {
    response.headers().set(name, value);
  }

  public void sendText(int status, String contentType, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    setResponseBytes((long) text.length() + body.length);
    sendResponse(status, contentType, body);
  }

  public void sendResponse(int status, String contentType, byte[] body) throws IOException {
    restartDeadline();
    releaseFirstChunk();
    while (!hasBodyEnded) {
      // Closing a connection with unread input resets it, and the client would lose the response.
      var _ = takeBodyPart();
      releaseFirstChunk();
    }
    response.setStatus(HttpResponseStatus.valueOf(status));
    setResponseHeader("Date", DateFormatter.format(Date.from(Instant.now())));
    setResponseHeader("Content-Type", contentType);
    setResponseHeader("X-Content-Type-Options", "nosniff");
    setResponseHeader("Content-Length", Integer.toString(body.length));
    setResponseHeader("Connection", keepsConnection() ? "keep-alive" : "close");
    connection.lastWriteNanos = System.nanoTime();
    restartDeadline();
    if (body.length <= UNAWAITED_BYTES && keepsConnection() && connection.channel.isWritable()) {
      // One task, one TLS record, and no second wake-up of this thread.
      var _ =
          connection
              .channel
              .writeAndFlush(
                  new DefaultFullHttpResponse(
                      response.protocolVersion(),
                      response.status(),
                      Unpooled.wrappedBuffer(body),
                      response.headers(),
                      EmptyHttpHeaders.INSTANCE))
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      return;
    }
    var _ = connection.channel.write(response);
    int offset = 0;
    for (; body.length - offset > WRITE_BYTES; offset += WRITE_BYTES) {
      writePart(new DefaultHttpContent(Unpooled.wrappedBuffer(body, offset, WRITE_BYTES)));
    }
    writePart(
        new DefaultLastHttpContent(Unpooled.wrappedBuffer(body, offset, body.length - offset)));
  }

  /** Returns why the request is malformed, or null. */
  @Nullable String findViolation() {
    if (request.decoderResult().isFailure()) {
      return "malformed request: " + request.decoderResult().cause().getMessage();
    }
    try {
      return getUri().isOpaque() ? "the request has no path" : null;
    } catch (IllegalArgumentException malformedUri) {
      return malformedUri.getMessage();
    }
  }

  boolean keepsConnection() {
    return request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
  }

  private BodyPart takeBodyPart() throws IOException {
    BodyPart part = connection.takeInput(BodyPart.class, deadlineNanos);
    recordProgress();
    hasBodyEnded = part.isLast();
    chunkBytes += part.chunkBytes();
    return part;
  }

  private void writePart(Object part) throws IOException {
    ChannelFuture write = connection.channel.writeAndFlush(part);
    boolean isDone;
    connection.beginWait(true);
    do {
      isDone = write.awaitUninterruptibly(TRANSFER_TIMEOUT.dividedBy(10).toMillis());
      if (System.nanoTime() - deadlineNanos > 0 && mayAbortResponse.getAsBoolean()) {
        throw new SocketTimeoutException("the client does not read the response");
      }
    } while (!isDone);
    connection.endWait();
    if (!write.isSuccess()) {
      throw new IOException(write.cause());
    }
    recordProgress();
  }

  private void recordProgress() {
    if (mayExtendDeadline.getAsBoolean()) {
      restartDeadline();
    }
  }
}
