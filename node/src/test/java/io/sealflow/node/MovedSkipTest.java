package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.protocol.batch.BatchBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A skip that moves to a delivered equal record leaves later records their remedy. */
class MovedSkipTest extends PoisonFixture {
  private static final long TRANSIENT_ID = 2;
  private static final long PERMANENT_ID = 4;

  /** The id after which {@link #TRANSIENT_ID} fails. */
  private static final AtomicLong FAILING_PREDECESSOR = new AtomicLong();

  /** Fails on {@link #PERMANENT_ID}, and as {@link #FAILING_PREDECESSOR} says. */
  public abstract static class ScriptedCounter extends PoisonJars.Counter {
    private InputField id;
    private LongSlot lastId;

    protected ScriptedCounter(int release) {
      super(release);
    }

    @Override
    public void configure(Configuration configuration) {
      super.configure(configuration);
      id = configuration.getInput("events").getField("id");
      lastId = configuration.declareLong();
    }

    @Override
    public void onRecord(Row row, State state) {
      if (row.getLong(id) == PERMANENT_ID
          || (row.getLong(id) == TRANSIENT_ID
              && state.getLong(lastId) == FAILING_PREDECESSOR.get())) {
        throw new StackOverflowError();
      }
      state.setLong(lastId, row.getLong(id));
      super.onRecord(row, state);
    }
  }

  @Test
  void undeliveredRecordCanBeSkippedAfterAMovedSkip() {
    FAILING_PREDECESSOR.set(9);
    componentClass = ScriptedCounter.class;
    startProducer(Placement.CONFLUENT, 1);
    sendBatch(Duration.ofSeconds(10), 0);
    // The first of these records may begin a checkpoint.
    LongStream.of(5, 6, 7, TRANSIENT_ID, 9).forEach(id -> sendBatch(Duration.ofMillis(300), id));
    sendBatch(Duration.ofSeconds(20), TRANSIENT_ID, PERMANENT_ID, PERMANENT_ID, 8);
    assertThat(readColumn("subject.out", "number")).hasSize(6);

    // The replay fails on the delivered record, and passes the one that had failed.
    FAILING_PREDECESSOR.set(7);
    for (int count = 0; count < 3; count++) {
      assertThat(getAlarms()).isNotEmpty().allMatch(alarm -> alarm.contains("skip-record"));
      await(admin.skipRecord(getFirstAlarmRecordId()));
      simulation.runFor(Duration.ofSeconds(20));
    }

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "number"))
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L);
    assertThat(readColumn("errors", "code")).hasSize(3);
  }

  private void sendBatch(Duration delay, long... ids) {
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.of(ids).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    simulation.runFor(delay);
  }
}
