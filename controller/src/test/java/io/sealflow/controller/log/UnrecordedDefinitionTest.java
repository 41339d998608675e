package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SendResult.Refusal;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.NextVersion;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release b34eadf1 replaced pipelines without recording the earlier definitions of sources. */
class UnrecordedDefinitionTest {
  private static final int EVENT_COUNT = 20_000;
  private static final int VALID_KEY = 1;
  private static final int INVALID_KEY = 5000;

  private final LogCluster cluster = new LogCluster(3, 3);
  private final Topology planned = cluster.getMetadata().getTopology();

  /** Gives the producer "first" the entries that b34eadf1 writes if it refuses each tenth event. */
  @BeforeEach
  void writeLegacyEntries() {
    sendEvents("reference", INVALID_KEY, 5000);
    var writer = cluster.openWriter();
    sendEvents("reference", INVALID_KEY, 5000);
    cluster.runFor(500);
    for (LogEntry entry : cluster.getServedEntries(LogCluster.FIRST_LOG).values()) {
      if (entry instanceof LogEntry.Events events) {
        writer.append(
            new LogEntry.Events(
                events.firstSequence(),
                events.lastSequence(),
                events.refusedSequences(),
                events.skippedRanges(),
                events.batch()));
      }
    }
    writer.append(
        new LogEntry.Digests(cluster.getRecord(LogCluster.FIRST_LOG).baseState().getAllDigests()));
    cluster.runFor(500);
  }

  @Test
  void forgottenRefusalsNeverCountAsSaved() {
    replacePipeline(true);
    for (int round = 0; round < 2; round++) {
      // For the producer, a key within the bounds equals an unchanged key under wider bounds.
      assertThat(sendEvents("first", VALID_KEY, 100))
          .noneMatch(Refusal::isConflict)
          .extracting(Refusal::sequence)
          .filteredOn(sequence -> sequence % 10 == 0)
          .hasSize(EVENT_COUNT / 10);
      replacePipeline(false);
    }
  }

  @Test
  void retriesUnderUnchangedBoundsAreComparedAcrossRequests() {
    replacePipeline(true);

    assertThat(sendEvents("first", INVALID_KEY, 100))
        .allMatch(refusal -> refusal.code() == Code.INVALID_EVENT)
        .hasSize(EVENT_COUNT / 10);
  }

  @Test
  void replacementsOfThisReleaseRequireNoComparison() {
    for (int round = 0; round < 3; round++) {
      assertThat(openProducer("first").findEarlierDefinition(1)).isNull();
      replacePipeline(false);
    }
  }

  private void replacePipeline(boolean isLegacy) {
    PipelineVersions versions = cluster.getMetadata().getVersions();
    NextVersion next = NextVersion.allocateIds(versions, planned, "test");
    Topology topology = next.topology();
    cluster.putRecords(
        new Deployment(
            new Topology(
                topology.name(),
                isLegacy ? planned.sources() : topology.sources(),
                topology.stages(),
                topology.feeds(),
                topology.outputs(),
                topology.sinks()),
            "test",
            0),
        versions.getActive().withState(PipelineVersion.State.RETIRED, List.of()),
        next.version());
    cluster.runUntil(
        () -> cluster.getMetadata().getVersions().getActive().number() == next.version().number());
  }

  private Producer openProducer(String name) {
    return cluster.openProducer(
        cluster.simulation.addClient(),
        ProducerOptions.of(LogCluster.SOURCE, name).withImmutableInput());
  }

  private List<Refusal> sendEvents(String name, int tenthKey, int batchSize) {
    Producer producer = openProducer(name);
    var results =
        IntStream.iterate(0, start -> start < EVENT_COUNT, start -> start + batchSize)
            .mapToObj(
                start -> {
                  BatchBuilder builder = new BatchBuilder(LogCluster.SCHEMA);
                  LongStream.range(start, start + batchSize)
                      .forEach(
                          id ->
                              builder.addRow(List.of(id, 5, id % 10 == 0 ? tenthKey : VALID_KEY)));
                  return producer.sendBatch(start, builder.build());
                })
            .toList();
    return results.stream().flatMap(result -> cluster.await(result).refusals().stream()).toList();
  }
}
