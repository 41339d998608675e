package io.sealflow.gateway.http;

import java.net.InetSocketAddress;
import java.util.LinkedHashMap;

/**
 * Gives a lower bound of the time at which a request was sent, however long it was delayed. A
 * client sends it after the gateway's part of the TLS handshake, and after the start of the
 * previous response on that connection. Thread-safe.
 */
public final class ConnectionTimes {
  /** The HTTP server does not report closed connections. */
  private static final int MAX_CONNECTION_COUNT = 16_384;

  private final long startNanos = System.nanoTime();
  private final LinkedHashMap<InetSocketAddress, Long> lastWriteNanos = new LinkedHashMap<>();

  /** Must be called before the gateway writes a handshake or a response to {@code client}. */
  public synchronized void recordWrite(InetSocketAddress client) {
    lastWriteNanos.putLast(client, System.nanoTime());
    if (lastWriteNanos.size() > MAX_CONNECTION_COUNT) {
      lastWriteNanos.pollFirstEntry();
    }
  }

  synchronized long getMinSendNanos(InetSocketAddress client) {
    return lastWriteNanos.getOrDefault(client, startNanos);
  }
}
