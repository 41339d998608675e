package io.sealflow.testkit.verify;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.Workload;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recomputes every record of the workload {@code history}, which includes those of {@code main}.
 */
final class CardHistoryVerifier implements OutputVerifier {
  private static final String PROFILES = "card_profiles";
  private static final String LIMITS = "card_limits";
  private static final int PROFILE_EVENT_COUNT = 50;
  private static final long LIMIT_CENTS = 300_000;

  private final Workload workload;
  private final MainVerifier merchantVerifier;
  private final SinkDigests actual = new SinkDigests();

  CardHistoryVerifier(Workload workload) {
    this.workload = workload;
    merchantVerifier = new MainVerifier(workload, Slice.ALL);
  }

  @Override
  public void addRows(String sink, Batch rows) {
    if (sink.equals(PROFILES) || sink.equals(LIMITS)) {
      actual.addRows(sink, rows);
    } else {
      merchantVerifier.addRows(sink, rows);
    }
  }

  @Override
  public List<String> findViolations(SavedEvents saved) {
    SinkDigests expected = new SinkDigests();
    for (SinkDigests part :
        SortedScan.splitForProcessors(Slice.ALL).parallelStream()
            .map(cards -> computeRecords(saved, cards))
            .toList()) {
      expected.addDigest(PROFILES, part.getDigest(PROFILES));
      expected.addDigest(LIMITS, part.getDigest(LIMITS));
    }
    return Stream.concat(
            merchantVerifier.findViolations(saved).stream(),
            actual.findDifferences(expected).stream())
        .toList();
  }

  private SinkDigests computeRecords(SavedEvents saved, Slice cards) {
    int cardCount = workload.getSettings().cardCount() / cards.count() + 1;
    int[] eventCounts = new int[cardCount];
    long[] totalCents = new long[cardCount];
    BitSet hasReachedLimit = new BitSet(cardCount);
    SinkDigests records = new SinkDigests();
    new SortedScan(workload, saved, SortedScan.Key.CARD, cards)
        .scanEvents(
            event -> {
              int index = event.cardId / cards.count();
              totalCents[index] += event.amountCents;
              if (++eventCounts[index] % PROFILE_EVENT_COUNT == 0) {
                records
                    .getDigest(PROFILES)
                    .addRow(event.cardId, eventCounts[index], totalCents[index], event.eventTime);
              }
              if (totalCents[index] >= LIMIT_CENTS && !hasReachedLimit.get(index)) {
                hasReachedLimit.set(index);
                records
                    .getDigest(LIMITS)
                    .addRow(event.cardId, event.eventId, event.eventTime, totalCents[index]);
              }
            });
    return records;
  }
}
