package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.id.LogId;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the archive tells backtests about the events of a source. */
class SourceHistoryTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private final ArchivedCluster cluster = new ArchivedCluster(44);
  private final Archive archive = new Archive(cluster.store);

  /** With 15 increments, the object's page has been closed. */
  @ParameterizedTest
  @ValueSource(ints = {2, 15})
  void missingObjectIsReplacedByEachOfItsEntriesOnce(int incrementCount) {
    deployWithRetention("30d");
    Producer producer = openProducer();
    for (int index = 0; index < incrementCount; index++) {
      cluster.waitFor(producer.send(List.of(1000L, 1L, 1L)));
      cluster.createBackup();
    }
    assertThat(readHistory().pages()).hasSize(incrementCount / 15);
    Map<LogId, List<Long>> expectedOffsets = readOffsets();
    cluster.store.removeObject(readObjects().getFirst().key());

    for (int index = 0; index < 8; index++) {
      cluster.createBackup();
    }

    assertThat(expectedOffsets.values()).singleElement().matches(it -> it.size() >= incrementCount);
    assertThat(readOffsets()).isEqualTo(expectedOffsets);
    assertThat(readHistory().getMissingTimes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredFutureEventsLeaveTheTimesBetweenThemComplete(boolean sharesBatch) {
    deployWithRetention("1s");
    Producer producer = openProducer();
    long nowMillis = Simulation.START_WALL_CLOCK_MILLIS;
    List<Long> times = List.of(nowMillis, nowMillis + 30 * YEAR_MILLIS);
    List<CompletableFuture<Long>> sends = new ArrayList<>();
    for (long time : times) {
      sends.add(producer.send(List.of(time, 1L, 1L)));
      if (!sharesBatch) {
        cluster.waitFor(sends.getLast());
      }
    }
    sends.forEach(cluster::waitFor);

    cluster.simulation.runFor(Duration.ofSeconds(80));

    assertThat(
            LongStream.of(times.get(0), nowMillis + YEAR_MILLIS, times.get(1))
                .mapToObj(this::isMissing))
        .containsExactly(true, false, true);
  }

  private boolean isMissing(long time) {
    return readHistory().getMissingTimes().stream()
        .anyMatch(range -> range.minMillis() <= time && time <= range.maxMillis());
  }

  private void deployWithRetention(String retention) {
    cluster.deployPipeline(
        HourlyTotalsJob.PIPELINE.replace("producers: 3", "retention: " + retention));
  }

  private Producer openProducer() {
    return cluster.waitFor(cluster.client.openProducer(ProducerOptions.of("events", "0")));
  }

  private SourceHistory readHistory() {
    return cluster.store.runImmediately(archive::readLatestRestorePoint).sources().getFirst();
  }

  private List<EntryObject> readObjects() {
    SourceHistory history = readHistory();
    List<SourceHistory.Increment> increments = new ArrayList<>();
    for (SourceHistory.PageRef page : history.pages()) {
      increments.addAll(
          cluster
              .store
              .runImmediately(() -> archive.readRecord(page.key(), SourceHistory.Page.class))
              .increments());
    }
    increments.addAll(history.recent());
    return increments.stream()
        .flatMap(each -> history.replaceMissingObjects(each).objects().stream())
        .toList();
  }

  private Map<LogId, List<Long>> readOffsets() {
    return readObjects().stream()
        .flatMap(object -> cluster.store.runImmediately(() -> archive.readEntries(object)).stream())
        .collect(
            Collectors.groupingBy(
                EntryObject.Entry::log,
                Collectors.mapping(EntryObject.Entry::offset, Collectors.toList())));
  }
}
