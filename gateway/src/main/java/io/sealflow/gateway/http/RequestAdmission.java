package io.sealflow.gateway.http;

import io.sealflow.gateway.server.HttpExchange;

/**
 * Bounds the heap that requests hold before any other pool counts it: their thread, their head and
 * the first chunk of their body. A queue would hold the same, so further requests get 503.
 */
final class RequestAdmission {
  private static final int FIXED_BYTES = 8 << 10;

  /** The buffer doubles, and the connection queues a further chunk. */
  private static final int COPIES_PER_BODY_BYTE = 3;

  // Separate, because each kind of request can wait for the effect of a later kind.
  private final MemorySemaphore lookups;
  private final MemorySemaphore reads;
  private final MemorySemaphore events;
  private final MemorySemaphore otherWrites;

  RequestAdmission(long heapBytes) {
    lookups = new MemorySemaphore(heapBytes / 16, 0);
    reads = new MemorySemaphore(heapBytes / 32, 0);
    events = new MemorySemaphore(heapBytes / 8, 0);
    otherWrites = new MemorySemaphore(heapBytes / 32, 0);
  }

  /** Returns the reservation for {@code exchange}, or throws an {@link HttpFailure}. */
  MemorySemaphore.Reservation admitRequest(HttpExchange exchange, boolean isLookup) {
    long byteCount =
        FIXED_BYTES
            + 2L * exchange.getUri().toString().length()
            + COPIES_PER_BODY_BYTE * getFirstChunkBytes(exchange);
    MemorySemaphore.Reservation reservation =
        (isLookup ? lookups : selectPool(exchange)).tryReserveBytes(byteCount);
    if (reservation == null) {
      exchange.setResponseHeader("Retry-After", "1");
      throw new HttpFailure(
          503, "UNAVAILABLE", "the gateway's heap can hold no further request; repeat it");
    }
    return reservation;
  }

  private MemorySemaphore selectPool(HttpExchange exchange) {
    if (exchange.getMethod().equals("GET")) {
      return reads;
    }
    return exchange.getUri().getRawPath().endsWith("/events") ? events : otherWrites;
  }

  private static long getFirstChunkBytes(HttpExchange exchange) {
    if (exchange.getHeader("Transfer-Encoding") != null) {
      return Request.CHUNK_BYTES;
    }
    String declared = exchange.getHeader("Content-Length");
    return declared == null ? 0 : Math.min(Long.parseLong(declared), Request.CHUNK_BYTES);
  }
}
