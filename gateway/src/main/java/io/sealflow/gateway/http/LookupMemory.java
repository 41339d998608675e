package io.sealflow.gateway.http;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * The memory for the records and the text of one lookup, whose size is unknown in advance. It grows
 * while the pool has free bytes. Otherwise the lookup drops what it has, waits for a larger
 * reservation and starts again, so that no request waits for the pool while it holds a part of it.
 *
 * <p>The client's event loop uses it only while the request's thread waits for the records.
 */
final class LookupMemory {
  /** Keeps an answer short enough for the timeouts of clients. */
  private static final long MAX_BYTES = 256 << 20;

  /** The text exists in segments, and in one array. */
  private static final int COPIES_PER_TEXT_BYTE = 2;

  /** After a shortage, records and text are expected to take this multiple of the bytes so far. */
  private static final int RETRY_FACTOR = 4;

  /** Fetches the records, which it announces to {@link #reserveRecords}, and writes their text. */
  interface Attempt {
    void writeText(OutputStream output) throws IOException;
  }

  private static final class ShortageException extends RuntimeException {}

  private final MemorySemaphore pool;
  private final long baseBytes;
  private final long maxBytes;
  private final List<MemorySemaphore.Reservation> reservations = new ArrayList<>();
  private long reservedBytes;
  private long recordBytes;
  private long textBytes;

  /** The request may use {@code baseBytes} without a reservation in {@code pool}. */
  LookupMemory(MemorySemaphore pool, long baseBytes) {
    this.pool = pool;
    this.baseBytes = baseBytes;
    maxBytes = Math.min(MAX_BYTES, pool.getCapacityBytes());
  }

  /**
   * Returns the text of {@code attempt}, and passes the memory that it occupies to {@code owner}.
   */
  byte[] createText(Attempt attempt, Consumer<MemorySemaphore.Reservation> owner)
      throws IOException {
    try {
      while (true) {
        try {
          TextOutput output = new TextOutput();
          attempt.writeText(output);
          return output.segments.toByteArray();
        } catch (ShortageException | CompletionException failure) {
          if (!isShortage(failure)) {
            throw failure;
          }
        }
        waitForLargerReservation();
      }
    } finally {
      reservations.forEach(owner);
    }
  }

  /** Returns whether {@code failure} only makes {@link #createText} repeat its attempt. */
  static boolean isShortage(RuntimeException failure) {
    return failure instanceof ShortageException || failure.getCause() instanceof ShortageException;
  }

  /** Throws unless there is memory for records of {@code totalBytes}. */
  void reserveRecords(long totalBytes) {
    recordBytes = totalBytes;
    extendReservation();
  }

  private long getRequiredBytes() {
    return recordBytes + COPIES_PER_TEXT_BYTE * textBytes - baseBytes;
  }

  private void extendReservation() {
    long requiredBytes = getRequiredBytes();
    if (requiredBytes <= reservedBytes) {
      return;
    }
    if (requiredBytes > maxBytes) {
      throw new HttpFailure(
          413,
          "BODY_TOO_LARGE",
          "the answers need more than %d bytes of the gateway's memory; look up fewer keys at a time"
              .formatted(maxBytes));
    }
    long addedBytes =
        Math.max(
            pool.getMinCountedBytes(),
            Math.clamp(2 * reservedBytes, requiredBytes, maxBytes) - reservedBytes);
    MemorySemaphore.Reservation added =
        pool.hasWaitingRequests() ? null : pool.tryReserveBytes(addedBytes);
    if (added == null) {
      throw new ShortageException();
    }
    reservations.add(added);
    reservedBytes += addedBytes;
  }

  private void waitForLargerReservation() {
    reservations.forEach(reservation -> reservation.shrinkTo(0));
    reservations.clear();
    reservedBytes =
        Math.max(pool.getMinCountedBytes(), Math.min(maxBytes, RETRY_FACTOR * getRequiredBytes()));
    recordBytes = 0;
    textBytes = 0;
    reservations.add(pool.reserveBytes(reservedBytes));
  }

  private final class TextOutput extends OutputStream {
    final ByteArrayBuilder segments = new ByteArrayBuilder();

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      textBytes += length;
      extendReservation();
      segments.write(bytes, offset, length);
    }
  }
}
