package io.sealflow.controller.seal;

import io.sealflow.protocol.metadata.RetiredProducer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The retired names of one source by age, so that a membership change need not read them all. */
final class RetiredNames {
  /** Smaller digests are not worth truncating. */
  private static final long MIN_TRUNCATED_DIGEST_BYTES = 512;

  private static final Comparator<RetiredProducer> OLDEST_FIRST =
      Comparator.comparingLong(RetiredProducer::membershipVersion)
          .thenComparing(RetiredProducer::name);

  private final Map<String, RetiredProducer> recordsByName = new HashMap<>();
  private final NavigableSet<RetiredProducer> records = new TreeSet<>(OLDEST_FIRST);
  private final NavigableSet<RetiredProducer> recordsWithDigests = new TreeSet<>(OLDEST_FIRST);

  void putRecord(RetiredProducer record) {
    removeRecord(record.name());
    recordsByName.put(record.name(), record);
    records.add(record);
    if (record.state().getDigestBytes() >= MIN_TRUNCATED_DIGEST_BYTES) {
      recordsWithDigests.add(record);
    }
  }

  void removeRecord(String name) {
    RetiredProducer record = recordsByName.remove(name);
    if (record != null) {
      records.remove(record);
      recordsWithDigests.remove(record);
    }
  }

  Collection<RetiredProducer> getOldestFirst() {
    return records;
  }

  /** Returns the records whose digests are worth truncating, newest first. */
  Collection<RetiredProducer> getRecordsWithDigests() {
    return recordsWithDigests.descendingSet();
  }
}
