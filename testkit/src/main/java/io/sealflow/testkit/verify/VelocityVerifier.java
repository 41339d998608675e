package io.sealflow.testkit.verify;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.testkit.verify.SinkDigests.Digest;
import io.sealflow.testkit.workload.CardEvent;
import io.sealflow.testkit.workload.CardEventGenerator;
import io.sealflow.testkit.workload.EventClock;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Recomputes every record of the workload {@code velocity}, in parallel by card. There are tens of
 * millions, so it compares their count and the sum of their hashes.
 */
final class VelocityVerifier implements OutputVerifier {
  private static final String BUSY_CARDS = "busy_cards";
  private static final String RETRIES = "retries";
  private static final long MINUTE_MILLIS = 60_000;
  private static final long RULE_MILLIS = 10 * MINUTE_MILLIS;
  private static final int MIN_EVENT_COUNT = 7;
  private static final int ID_BITS = 32;

  private final Workload workload;
  private final SinkDigests actual = new SinkDigests();

  VelocityVerifier(Workload workload) {
    this.workload = workload;
  }

  @Override
  public void addRows(String sink, Batch rows) {
    actual.addRows(sink, rows);
  }

  @Override
  public List<String> findViolations(SavedEvents saved) {
    SinkDigests expected = new SinkDigests();
    for (Partition partition :
        SortedScan.splitForProcessors(Slice.ALL).parallelStream()
            .map(cards -> new Partition(saved, cards).computeRecords())
            .toList()) {
      expected.addDigest(BUSY_CARDS, partition.busyCards);
      expected.addDigest(RETRIES, partition.retries);
    }
    return actual.findDifferences(expected);
  }

  /** The cards of one thread. */
  private final class Partition {
    final Digest busyCards = new Digest();
    final Digest retries = new Digest();
    private final CardEventGenerator generator = workload.getCardEvents();
    private final EventClock clock = workload.getSettings().createClock();
    private final long[] savedCounts;
    private final Slice cards;
    private final List<CardEvent> events = new ArrayList<>();

    Partition(SavedEvents saved, Slice cards) {
      this.savedCounts = saved.getCounts(Workload.CARD_EVENTS);
      this.cards = cards;
    }

    /**
     * Takes the windows that start, and the declines that occur, in one period of a rule's length
     * after another.
     */
    Partition computeRecords() {
      long endId = Arrays.stream(savedCounts).max().orElse(0) * savedCounts.length;
      for (long start =
              Math.floorDiv(clock.startMillis(), MINUTE_MILLIS) * MINUTE_MILLIS - RULE_MILLIS;
          findFirstId(start) < endId;
          start += RULE_MILLIS) {
        long firstId = findFirstId(start);
        long[] keys =
            sortByCard(
                firstId,
                Math.min(
                    endId,
                    findFirstId(start + 2 * RULE_MILLIS + generator.getDisorderMillis() + 1)));
        for (int from = 0, to = 0; from < keys.length; from = to) {
          events.clear();
          for (; to < keys.length && keys[to] >>> ID_BITS == keys[from] >>> ID_BITS; to++) {
            events.add(
                generator.generateEvent(
                    firstId + Integer.toUnsignedLong((int) keys[to]), new CardEvent()));
          }
          addBusyWindows(start);
          addRetries(start);
        }
      }
      return this;
    }

    /**
     * Returns for each saved event its card, and in the low bits its distance from {@code firstId}.
     */
    private long[] sortByCard(long firstId, long limitId) {
      LongStream.Builder keys = LongStream.builder();
      CardEvent scratch = new CardEvent();
      for (long id = firstId; id < limitId; id++) {
        int card = generator.getCardId(id, scratch);
        if (cards.contains(card)
            && id / savedCounts.length < savedCounts[(int) (id % savedCounts.length)]) {
          keys.add(((long) card << ID_BITS) | (id - firstId));
        }
      }
      return keys.build().sorted().toArray();
    }

    private void addBusyWindows(long periodStart) {
      for (long start = periodStart;
          events.size() >= MIN_EVENT_COUNT && start < periodStart + RULE_MILLIS;
          start += MINUTE_MILLIS) {
        long count = 0;
        long cents = 0;
        for (CardEvent event : events) {
          if (event.eventTime >= start && event.eventTime < start + RULE_MILLIS) {
            count++;
            cents += event.amountCents;
          }
        }
        if (count >= MIN_EVENT_COUNT) {
          busyCards.addRow(
              events.getFirst().cardId, start + RULE_MILLIS - MINUTE_MILLIS, count, cents);
        }
      }
    }

    private void addRetries(long periodStart) {
      for (CardEvent decline : events) {
        if (decline.status != CardEvent.DECLINED
            || decline.eventTime < periodStart
            || decline.eventTime >= periodStart + RULE_MILLIS) {
          continue;
        }
        for (CardEvent approval : events) {
          long distance = approval.eventTime - decline.eventTime;
          if (approval.status == CardEvent.APPROVED && distance >= 0 && distance <= RULE_MILLIS) {
            retries.addRow(
                decline.cardId,
                decline.eventTime,
                decline.eventId,
                approval.eventTime,
                approval.eventId);
          }
        }
      }
    }

    private long findFirstId(long eventMillis) {
      return generator.getSchedule().countSlots(clock.getNanos(eventMillis));
    }
  }
}
