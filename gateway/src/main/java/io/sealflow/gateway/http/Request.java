package io.sealflow.gateway.http;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import io.sealflow.gateway.server.HttpExchange;
import io.sealflow.protocol.wire.Principal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated HTTP request and the means to answer it. Only {@link #receiveBody} and {@link
 * #writeResponse} use the socket, so an endpoint never waits for the client.
 */
final class Request {
  static final int MAX_BODY_BYTES = 16 << 20;
  static final int CHUNK_BYTES = HttpExchange.FIRST_CHUNK_BYTES;

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private final HttpExchange exchange;
  private final Principal principal;
  private final Supplier<@Nullable String> refusalFinder;

  private long arrivalNanos = System.nanoTime();
  private final Map<String, String> parameters = new HashMap<>();
  private final List<MemorySemaphore.Reservation> reservations = new ArrayList<>();
  private @Nullable Semaphore heldPermits;
  private byte[] requestBody = {};
  private int bodyLength;
  private boolean hasMoreChunks;
  private int responseStatus;
  private String responseType = "";
  private byte[] responseBody = {};

  Request(HttpExchange exchange, Principal principal, Supplier<@Nullable String> refusalFinder) {
    this.refusalFinder = refusalFinder;
    this.exchange = exchange;
    this.principal = principal;
    // The transfers of a refused credential end at their deadline, even if they advance.
    exchange.setTransferPolicy(() -> refusalFinder.get() == null, this::mayAbortResponse);
  }

  /** Returns whether the client has certainly sent this request after the time {@code nanos}. */
  boolean isSentAfter(long nanos) {
    return exchange.getMinSendNanos() - nanos >= 0;
  }

  boolean isClientConnected() {
    return exchange.isClientConnected();
  }

  /** Returns the time since the body arrived. */
  Duration getAge() {
    return Duration.ofNanos(System.nanoTime() - arrivalNanos);
  }

  String getRawPath() {
    return exchange.getUri().getRawPath();
  }

  Principal getPrincipal() {
    return principal;
  }

  /**
   * Called again before each effect and each read's answer, because a request may wait for long.
   */
  void checkCredential() {
    String refusal = refusalFinder.get();
    if (refusal != null) {
      throw new HttpFailure(403, "PERMISSION_DENIED", refusal);
    }
  }

  void authorizeSink(String sink) {
    if (!principal.canReadSink(sink)) {
      throw new HttpFailure(
          403, "PERMISSION_DENIED", principal + " may not read the sink '" + sink + "'");
    }
  }

  void authorizeStatus() {
    if (!principal.canReadStatus()) {
      throw new HttpFailure(
          403, "PERMISSION_DENIED", principal + " may not read the cluster's status");
    }
  }

  /** Refuses other parameters, because a misspelled one would silently change the meaning. */
  void parseParameters(List<String> knownNames) {
    String query = exchange.getUri().getRawQuery();
    for (String pair : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (!knownNames.contains(parts[0])) {
        throw new IllegalArgumentException(
            "unknown parameter '" + parts[0] + "'; the parameters are " + knownNames);
      }
      parameters.put(parts[0], parts.length == 2 ? PercentEncoding.decodeParameter(parts[1]) : "");
    }
  }

  /** Returns null for an absent or empty parameter. */
  @Nullable String getParameter(String name) {
    String text = parameters.get(name);
    return text == null || text.isEmpty() ? null : text;
  }

  long getNumber(String name, long defaultValue, long max) {
    String text = parameters.get(name);
    if (text != null && (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > max)) {
      throw new IllegalArgumentException(
          name + " must be a number from 0 to " + max + ", but is '" + text + "'");
    }
    return text == null ? defaultValue : Long.parseLong(text);
  }

  /** Reserves memory until the response is complete, and as much as that needs until it is sent. */
  void reserveMemory(MemorySemaphore pool, long byteCount) {
    reservations.add(pool.reserveBytes(byteCount));
  }

  /** Takes over {@code reservation}, as if {@link #reserveMemory} had made it. */
  void addReservation(MemorySemaphore.Reservation reservation) {
    reservations.add(reservation);
  }

  /** As {@link #reserveMemory}, but other requests use this one's permit while it waits. */
  void reserveMemoryWithoutPermit(MemorySemaphore pool, long byteCount) {
    if (!pool.isExempt(byteCount)) {
      Semaphore permits = getHeldPermits();
      releasePermit();
      reserveMemory(pool, byteCount);
      acquirePermit(permits);
    }
  }

  Semaphore getHeldPermits() {
    return Objects.requireNonNull(heldPermits);
  }

  void acquirePermit(Semaphore permits) {
    permits.acquireUninterruptibly();
    heldPermits = permits;
  }

  void releasePermit() {
    if (heldPermits != null) {
      heldPermits.release();
      heldPermits = null;
    }
  }

  boolean hasReservedMemory() {
    return !reservations.stream().allMatch(MemorySemaphore.Reservation::isEmpty);
  }

  /** Returns whether another request has waited for this one's memory for {@code timeout}. */
  boolean delaysOthers(Duration timeout) {
    return reservations.stream().anyMatch(reservation -> reservation.delaysOthers(timeout));
  }

  void releaseMemory() {
    reservations.forEach(reservation -> reservation.shrinkTo(0));
    reservations.clear();
  }

  /** Reads the body's first chunk into the connection's memory, which a stalled client can lose. */
  void receiveFirstChunk() throws IOException {
    try {
      hasMoreChunks = !readBody(CHUNK_BYTES);
    } catch (HttpExchange.BodyRefusedException _) {
      throw RequestAdmission.createRefusal(exchange);
    }
  }

  boolean hasMoreChunks() {
    return hasMoreChunks;
  }

  int getBufferBytes() {
    return requestBody.length;
  }

  /** Reads the rest of the body into {@code memory}, up to one byte beyond the limit. */
  void receiveBody(UploadMemory memory) throws IOException, InterruptedException {
    String declared =
        exchange.getHeader("Transfer-Encoding") == null
            ? exchange.getHeader("Content-Length")
            : null;
    int maxCapacity =
        1
            + Math.clamp(
                declared == null ? MAX_BODY_BYTES : Long.parseLong(declared), 0, MAX_BODY_BYTES);
    MemorySemaphore.Reservation previous = null;
    while (hasMoreChunks && bodyLength < maxCapacity) {
      // The last part may exceed the length that readBody awaits by a chunk.
      UploadMemory.Grant grant =
          memory.reserveBuffer(Math.min(2 * bodyLength + CHUNK_BYTES, maxCapacity), maxCapacity);
      addReservation(grant.reservation());
      checkCredential();
      requestBody = Arrays.copyOf(requestBody, grant.capacity());
      if (previous != null) {
        previous.shrinkTo(0);
      }
      previous = grant.reservation();
      exchange.restartDeadline();
      int minLength = grant.capacity() == maxCapacity ? maxCapacity : 2 * bodyLength;
      hasMoreChunks = !readBody(minLength);
    }
    arrivalNanos = System.nanoTime();
  }

  int getBodyLength() {
    return bodyLength;
  }

  int countBodyBytes(char value) {
    int count = 0;
    for (int index = 0; index < bodyLength; index++) {
      count += requestBody[index] == value ? 1 : 0;
    }
    return count;
  }

  InputStream openBody() {
    return new LimitedBody(new ByteArrayInputStream(requestBody, 0, bodyLength));
  }

  <T> T readJson(Class<T> type) throws IOException {
    T value = JSON.readValue(openBody().readAllBytes(), type);
    if (value == null) {
      throw new IllegalArgumentException("the body must be a JSON object");
    }
    return value;
  }

  void setHeader(String name, String value) {
    exchange.setResponseHeader(name, value);
  }

  void sendJson(int status, Object body) throws IOException {
    byte[] json = JSON.writeValueAsBytes(body);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    sendBytes(status, "application/json", line);
  }

  /** Sets the response, which is written after the endpoint has returned. */
  void sendBytes(int status, String contentType, byte[] body) {
    // The answer to a write tells its effect, also after a revocation.
    if (status == 200 && exchange.getMethod().equals("GET")) {
      checkCredential();
    }
    responseType = contentType;
    responseStatus = status;
    responseBody = body;
  }

  void writeResponse() throws IOException {
    requestBody = new byte[0];
    reservations.forEach(reservation -> reservation.shrinkTo(responseBody.length));
    exchange.setResponseBytes(hasReservedMemory() ? 0 : responseBody.length);
    exchange.sendResponse(responseStatus, responseType, responseBody);
  }

  /** A socket's buffer hides a slow reader's progress for minutes, so time alone shows no stall. */
  private boolean mayAbortResponse() {
    return refusalFinder.get() != null || delaysOthers(HttpExchange.TRANSFER_TIMEOUT);
  }

  /** Reads until there are {@code minLength} bytes, and returns whether the body ends before. */
  private boolean readBody(int minLength) throws IOException {
    while (bodyLength < minLength) {
      byte[] part = exchange.readBodyPart();
      if (part == null) {
        return true;
      }
      int count = Math.min(part.length, MAX_BODY_BYTES + 1 - bodyLength);
      if (bodyLength + count > requestBody.length) {
        // Doubling beyond minLength would waste the pool in which large uploads wait.
        int capacity = Math.max(bodyLength + count, Math.min(2 * bodyLength + count, minLength));
        requestBody = Arrays.copyOf(requestBody, capacity);
      }
      System.arraycopy(part, 0, requestBody, bodyLength, count);
      bodyLength += count;
    }
    return false;
  }
}
