package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ProducerOptions;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.storage.journal.JournalSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Producer records of revision 2 do not say whether their members are established. */
class UpgradedMemberTest {
  private final LogCluster cluster = new LogCluster(1, 3, JournalSettings.SMALL, 10_000);

  @Test
  void silentMajorityDoesNotExpire() {
    cluster.openProducer();
    List.of("second", "third").forEach(this::openAndAbortSession);
    rewriteProducersAsRevision2();

    cluster.runFor(40_000);

    assertThat(cluster.getMetadata().getProducers(0)).hasSize(3).allMatch(ProducerRecord::isMember);
  }

  @Test
  void expiredProducerRejoinsAsShortSession() {
    cluster.openProducer();
    openAndAbortSession("second");
    cluster.runUntil(() -> !cluster.getMetadata().getProducers(0).getLast().isMember());
    rewriteProducersAsRevision2();

    openAndAbortSession("second");

    assertThat(cluster.getMetadata().getProducers(0).getLast())
        .matches(producer -> producer.isMember() && !producer.isEstablished());
  }

  private void openAndAbortSession(String name) {
    cluster
        .openProducer(cluster.simulation.addClient(), ProducerOptions.of(LogCluster.SOURCE, name))
        .abort();
  }

  private void rewriteProducersAsRevision2() {
    RecordCodec<ProducerRecord> codec = RecordCodec.of(ProducerRecord.class);
    cluster.putRecords(
        cluster.getMetadata().getProducers(0).stream()
            .map(producer -> codec.decode(new WireReader(codec.encode(producer)), 2))
            .toArray(ProducerRecord[]::new));
    cluster.runFor(500);
  }
}
