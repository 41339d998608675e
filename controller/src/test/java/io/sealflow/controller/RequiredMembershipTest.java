package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.log.SessionStart;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An opening that requires membership never undoes a removal. */
class RequiredMembershipTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedNameDoesNotJoinAgain(boolean isRemovalCommitted) {
    cluster.deploy(1, 10_000);
    var client = cluster.connect(cluster.simulation.addClient());
    var admin = client.getAdminClient();
    ProducerOptions options = ProducerOptions.of(SOURCE, "old-0").withoutSessionTimeout();
    cluster.waitFor(client.openProducer(options)).abort();
    cluster.waitFor(client.openProducer(options, new SessionStart.Opening(true))).abort();

    var log = cluster.getMetadata().getProducers(0).getLast().getLog();
    long epoch = cluster.getMetadata().getWrittenLog(log).epoch();
    var removal = admin.removeProducer(SOURCE, "old-0");
    cluster.waitUntil(() -> cluster.getMetadata().getWrittenLog(log).epoch() > epoch);
    if (isRemovalCommitted) {
      cluster.waitFor(removal);
    }
    var opening = client.openProducer(options, new SessionStart.Opening(true));

    String error = cluster.waitFor(opening.handle((_, failure) -> String.valueOf(failure)));
    assertThat(error).contains("has been removed");
    cluster.waitFor(removal);
    assertThat(cluster.waitFor(admin.describeProducer(SOURCE, "old-0")).isMember()).isFalse();
  }
}
