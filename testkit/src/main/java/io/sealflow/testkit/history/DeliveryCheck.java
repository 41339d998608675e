package io.sealflow.testkit.history;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Checks that each log entry was delivered once, in order, and has not changed since. */
final class DeliveryCheck {
  private record SinkLog(String sink, LogId log) {}

  /** The last offset of a read of one log, and a checksum of all of its entries. */
  private static final class Read {
    final CRC32C checksum = new CRC32C();
    long lastOffset = -1;

    void addEntry(long offset, byte[] batch) {
      lastOffset = offset;
      checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).array());
      checksum.update(batch);
    }
  }

  private final Map<SinkLog, Read> deliveries = new LinkedHashMap<>();
  private final Map<SinkLog, Read> rereads = new LinkedHashMap<>();
  private final List<String> violations = new ArrayList<>();

  void addDelivery(HistoryRecord.Delivery delivery) {
    LogPosition entry = delivery.entry();
    Read read =
        deliveries.computeIfAbsent(new SinkLog(delivery.sink(), entry.log()), _ -> new Read());
    if (entry.offset() <= read.lastOffset) {
      violations.add(
          "%s: entry %d of %s was delivered after entry %d"
              .formatted(delivery.sink(), entry.offset(), entry.log(), read.lastOffset));
    }
    read.addEntry(entry.offset(), delivery.batch());
  }

  void addReread(HistoryRecord.Reread reread) {
    rereads
        .computeIfAbsent(new SinkLog(reread.sink(), reread.entry().log()), _ -> new Read())
        .addEntry(reread.entry().offset(), reread.batch());
  }

  List<String> findViolations(boolean hasReread) {
    Stream<String> changes =
        Stream.concat(deliveries.keySet().stream(), rereads.keySet().stream())
            .distinct()
            .filter(log -> hasReread && getChecksum(deliveries, log) != getChecksum(rereads, log))
            .map(
                log ->
                    log.sink()
                        + ": a second read of "
                        + log.log()
                        + " differs from the delivered records");
    return Stream.concat(violations.stream(), changes).toList();
  }

  private static long getChecksum(Map<SinkLog, Read> reads, SinkLog log) {
    return reads.getOrDefault(log, new Read()).checksum.getValue();
  }
}
