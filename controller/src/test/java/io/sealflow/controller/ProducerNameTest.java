package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RetiredProducer;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sources through which many producer names pass. */
class ProducerNameTest {
  private static final int NAMES_PER_ROUND = 1000;

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private int nameCount;

  @Test
  void logsAndRetiredNamesStayBounded() {
    cluster.deploy(1, Source.NO_TIMEOUT);

    addAndRemoveNames(72);

    assertThat(cluster.getMetadata().getProducers(0)).hasSizeLessThan(5000);
    assertThat(
            cluster
                .getMetadata()
                .getRecords(RecordKey.Kind.RETIRED_PRODUCER, RetiredProducer.class))
        .hasSize(65_536);
  }

  @Test
  void reusedLogInheritsNothingAndItsFormerNameKeepsItsSequenceNumbers() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    SimulatedClient process = cluster.simulation.addClient();
    Producer former = cluster.openProducer(process, "former");
    former.send(7, List.of(1L, 5L));
    cluster.waitFor(former.seal(createScatteredKeys(), 1000));
    process.pause();
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "former"));
    fillMembershipHistory();

    Producer successor = cluster.openProducer("successor");
    assertThat(cluster.getMetadata().getProducers(0).get(1).name()).isEqualTo("successor");
    assertThat(successor.getLastSavedSequence()).isEqualTo(-1);
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));
    process.resume();
    assertThatThrownBy(() -> cluster.waitFor(former.send(List.of(1L, 2000L))))
        .hasMessageContaining("PRODUCER_FENCED");
    cluster.waitFor(successor.send(List.of(2L, 5L)));
    cluster.runForSeconds(5);
    assertThat(cluster.getClosedRegion().isEmpty()).isTrue();

    cluster.waitFor(successor.seal(createScatteredKeys(), 500));
    cluster.waitUntil(
        () -> cluster.getClosedRegion().equals(SealMap.ofRanges(createScatteredKeys(), 500)));
    assertThat(cluster.openProducer("former").getLastSavedSequence()).isEqualTo(7);
  }

  @Test
  void formerNamesSequenceNumbersDoNotHideTheEventsOfAGatewaysClient() {
    cluster.deploy(1, 10_000);
    cluster.openProducer("0");
    Producer former = cluster.openProducer("former");
    cluster.waitFor(former.send(1000, List.of(1L, 5L)));
    former.abort();
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "former"));
    fillMembershipHistory();

    // Ingest nodes whose metadata lags keep reporting the former name's state.
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(cluster.ingestRoles.containsKey(receiver)
                    && (message instanceof LogMessages.LogUpdate
                        || message.getClass().getEnclosingClass() == MetadataMessages.class)));
    cluster.waitFor(cluster.admin.addProducer(SOURCE, "successor"));
    cluster.simulation.runFor(Duration.ofMillis(500));
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    Producer successor =
        cluster.waitFor(
            cluster
                .connect(cluster.simulation.addClient())
                .openProducer(
                    ProducerOptions.of(SOURCE, "successor"), new SessionStart.Continuation(null)));
    for (int round = 0; round < 3; round++) {
      cluster.waitFor(successor.send(List.of(1L, 5L)));
      cluster.runForSeconds(6);
    }

    ProducerRecord record = cluster.getMetadata().getProducers(0).get(1);
    assertThat(record.name()).isEqualTo("successor");
    assertThat(record.isEstablished()).isTrue();
  }

  private void fillMembershipHistory() {
    addAndRemoveNames(2);
    for (int change = 0; change < 50; change++) {
      cluster.waitFor(cluster.admin.addProducer(SOURCE, "name-0"));
      cluster.waitFor(cluster.admin.removeProducer(SOURCE, "name-0"));
    }
  }

  private static List<KeyRange> createScatteredKeys() {
    return LongStream.range(0, 20).mapToObj(index -> KeyRange.of(2 * index, 2 * index)).toList();
  }

  private void addAndRemoveNames(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      List<String> names =
          Stream.generate(() -> "name-" + nameCount++).limit(NAMES_PER_ROUND).toList();
      changeNames(names, name -> cluster.admin.addProducer(SOURCE, name));
      changeNames(names, name -> cluster.admin.removeProducer(SOURCE, name));
    }
  }

  private void changeNames(List<String> names, Function<String, CompletableFuture<Done>> change) {
    cluster.waitFor(
        CompletableFuture.allOf(names.stream().map(change).toArray(CompletableFuture[]::new)));
  }
}
