package io.sealflow.gateway.http;

import io.sealflow.gateway.server.HttpExchange;

/**
 * Bounds the heap that requests hold before any other pool counts it: their thread, their head and
 * the first chunk of their body. A queue would hold the same, so further requests get 503. A
 * request is admitted only after that chunk has arrived, so a client that stalls before takes
 * nothing.
 */
final class RequestAdmission {
  /** With this, one kind of request takes at most half of the connections that the server holds. */
  private static final int FIXED_BYTES = 16 << 10;

  // Separate, because each kind of request can wait for the effect of a later kind.
  private final MemorySemaphore lookups;
  private final MemorySemaphore reads;
  private final MemorySemaphore events;
  private final MemorySemaphore otherWrites;

  /** Events of more than one chunk. They may still stall, which must not refuse the others. */
  private final MemorySemaphore uploads;

  RequestAdmission(long heapBytes) {
    lookups = new MemorySemaphore(heapBytes / 16, 0);
    reads = new MemorySemaphore(heapBytes / 16, 0);
    events = new MemorySemaphore(heapBytes / 16, 0);
    uploads = new MemorySemaphore(heapBytes / 16, 0);
    otherWrites = new MemorySemaphore(heapBytes / 32, 0);
  }

  /** Returns the reservation for {@code exchange}, or throws an {@link HttpFailure}. */
  MemorySemaphore.Reservation admitRequest(
      HttpExchange exchange, Request request, boolean isLookup) {
    long byteCount =
        FIXED_BYTES + 2L * exchange.getUri().toString().length() + request.getBufferBytes();
    MemorySemaphore.Reservation reservation =
        (isLookup ? lookups : selectPool(exchange, request)).tryReserveBytes(byteCount);
    if (reservation == null) {
      throw createRefusal(exchange);
    }
    exchange.releaseFirstChunk();
    return reservation;
  }

  static HttpFailure createRefusal(HttpExchange exchange) {
    exchange.setResponseHeader("Retry-After", "1");
    return new HttpFailure(
        503, "UNAVAILABLE", "the gateway's heap can hold no further request; repeat it");
  }

  private MemorySemaphore selectPool(HttpExchange exchange, Request request) {
    if (exchange.getMethod().equals("GET")) {
      return reads;
    }
    if (!request.getRawPath().endsWith("/events")) {
      return otherWrites;
    }
    return request.hasMoreChunks() ? uploads : events;
  }
}
