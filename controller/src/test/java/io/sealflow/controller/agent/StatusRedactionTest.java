package io.sealflow.controller.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusRedactionTest {
  private static final long CARD = 4_111_111_111_111_111L;
  private static final String FAILURE = "cannot parse " + CARD;
  private static final Principal LIMITED = new Principal(Role.CONSUMER, "reader", List.of("holds"));
  private static final Principal UNLIMITED = new Principal(Role.CONSUMER, "reader");

  @Test
  void clusterStatusLosesSealKeysAndFailures() {
    SealMap sealed = SealMap.ofRanges(List.of(KeyRange.of(CARD, CARD)), 1000);
    var source =
        new ClusterStatus.SourceStatus(
            1, new ClusterStatus.PendingStep(sealed, SealMap.EMPTY), Map.of(), List.of(), Map.of());
    ClusterStatus status =
        new ClusterStatus(
            1,
            List.of(),
            List.of(),
            null,
            1,
            null,
            List.of(),
            List.of(),
            List.of(source),
            1,
            List.of(new ClusterStatus.Alarm(0, 0, 1, FAILURE, false)),
            4);

    ClusterStatus redacted = StatusRedaction.redactFor(LIMITED, status);

    assertThat(redacted.alarms()).hasSize(1).asString().doesNotContain("" + CARD);
    ClusterStatus.PendingStep pending = redacted.sources().getFirst().pendingStep();
    assertThat(pending.closable().isUniform()).isTrue();
    assertThat(pending.closed().covers(pending.closable())).isFalse();
    assertThat(StatusRedaction.redactFor(UNLIMITED, status)).isSameAs(status);
  }

  @Test
  void stoppedShardKeepsOnlyTheFactOfItsAlarm() {
    var stop = new ShardStatus.PoisonStop(null, 0, null, ShardStatus.SkipMode.ONE_RECORD);
    List<ShardStatus> shards =
        List.of(
            new ShardStatus(0, 0, List.of(), 0, List.of(), null, false, null, 0, 0, stop, FAILURE));

    ShardStatus redacted = StatusRedaction.redactFor(LIMITED, shards).getFirst();

    assertThat(redacted.poisonStop()).isNull();
    assertThat(redacted.alarm()).isNotNull().doesNotContain("" + CARD);
    assertThat(StatusRedaction.redactFor(UNLIMITED, shards)).isSameAs(shards);
  }
}
