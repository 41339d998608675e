package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.CONSUMER;
import static io.sealflow.node.CopyPipeline.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that are late, repeated or from another consumer. */
class SubscriptionCommitTest {
  private static final ConsumerOptions OPTIONS = CONSUMER.withSubscription("billing");

  private final Simulation simulation = new Simulation(1);
  private final CopyPipeline pipeline = new CopyPipeline(simulation, 3);
  private final Producer producer = pipeline.waitFor(pipeline.client.openProducer(PRODUCER));
  private final SimulatedClient process = simulation.addClient();
  private final SealflowClient client = pipeline.connect(process);

  @Test
  void commitDoesNotMoveBackWithinAnEntry() {
    pipeline.produceRecords(producer, 5);
    SinkConsumer consumer = openConsumer();
    SinkBatch batch = pipeline.readBatch(consumer);
    pipeline.waitFor(consumer.commit(batch.getCursorAfter(3)));

    for (SinkConsumer committer : List.of(consumer, openConsumer())) {
      assertThatThrownBy(() -> pipeline.waitFor(committer.commit(batch.getCursorAfter(1))))
          .hasMessageContaining("move back");
    }
    assertThat(pipeline.readIds(openConsumer(), ids -> !ids.isEmpty())).containsExactly(4L);
  }

  @Test
  void secondCommitterOfTheSameCursorsGetsAConflict() {
    SinkConsumer first = openConsumer();
    SinkConsumer second = openConsumer();
    for (int count = 0; count < 3; count++) {
      pipeline.produceRecords(producer, 1);
      Cursor cursor = pipeline.readBatch(first).getCursor();
      pipeline.waitFor(first.commit(cursor));

      assertThatThrownBy(() -> pipeline.waitFor(second.commit(cursor)))
          .hasMessageContaining("SUBSCRIPTION_CONFLICT");
    }
  }

  @Test
  void consumerOfADeletedSubscriptionDoesNotAdvanceItsSuccessor() {
    pipeline.produceRecords(producer, 1);
    SinkConsumer consumer = openConsumer();
    Cursor cursor = pipeline.readBatch(consumer).getCursor();
    pipeline.waitFor(client.getAdminClient().deleteSubscription("events", "billing"));
    Cursor start = openConsumer().getCursor();

    assertThatThrownBy(() -> pipeline.waitFor(consumer.commit(cursor)))
        .hasMessageContaining("SUBSCRIPTION_CONFLICT");
    assertThat(openConsumer().getCursor()).isEqualTo(start);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorStartsAfterThePendingCommitsOfAClosedConsumer(boolean isSameClient) {
    pipeline.produceRecords(producer, 10);
    pipeline.waitFor(pipeline.client.openConsumer(OPTIONS)).close();
    SinkConsumer consumer = openConsumer();
    SinkBatch batch = pipeline.readBatch(consumer);
    if (isSameClient) {
      simulation.getNetwork().isolate(process.getAddress());
    }
    for (int row = 0; row < 9; row++) {
      var _ = consumer.commit(batch.getCursorAfter(row));
    }
    consumer.close();
    simulation.runFor(Duration.ofMillis(2));
    simulation.getNetwork().heal();

    SinkConsumer successor =
        pipeline.waitFor((isSameClient ? client : pipeline.client).openConsumer(OPTIONS));

    assertThat(successor.getCursor()).isEqualTo(batch.getCursorAfter(8));
    pipeline.waitFor(successor.commit(pipeline.readBatch(successor).getCursor()));
  }

  private SinkConsumer openConsumer() {
    return pipeline.waitFor(client.openConsumer(OPTIONS));
  }
}
