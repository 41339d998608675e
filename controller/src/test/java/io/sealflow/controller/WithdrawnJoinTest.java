package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A gateway undoes the join of a request that has saved nothing, and no other membership. */
class WithdrawnJoinTest {
  private static final String NAME = "client";

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private Producer declared;

  @BeforeEach
  void openDeclaredProducer() {
    cluster.deploy(1, 10_000);
    declared = cluster.openProducer("0");
  }

  @Test
  void withdrawnNameDelaysNoWindow() {
    assertThat(withdrawJoin(startImplicitSession())).isEqualTo(State.REMOVED);

    declared.seal(1000);

    assertThat(cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 1000))
        .isLessThan(Duration.ofMillis(500));
  }

  @Test
  void expiredNameStaysExpired() {
    expireName();

    assertThat(withdrawJoin(startImplicitSession())).isEqualTo(State.EXPIRED);
  }

  @Test
  void withdrawalIsAnsweredAtEveryPhaseOfTheSessionChecks() {
    expireName();

    for (int attempt = 0; attempt < 40; attempt++) {
      Producer session = startImplicitSession();
      var hasLeft = cluster.admin.withdrawJoin(SOURCE, NAME, session.getSessionId(), false);
      assertThat(cluster.waitUntil(hasLeft::isDone)).isLessThan(Duration.ofSeconds(1));
      assertThat(hasLeft.join()).isTrue();
      session.abort();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REMOVED", "EXPIRED"})
  void newLeaderRestoresTheStateBeforeTheJoin(State previousState) {
    if (previousState == State.EXPIRED) {
      expireName();
    }
    Producer session = startImplicitSession();
    crashLeader();

    assertThat(withdrawJoin(session)).isEqualTo(previousState);
  }

  @Test
  void newLeaderKeepsAMemberThatAnOperatorHasAdded() {
    Producer session = startImplicitSession();
    cluster.waitFor(cluster.admin.addProducer(SOURCE, NAME));
    crashLeader();

    assertThat(withdrawJoin(session)).isEqualTo(State.MEMBER);
  }

  @Test
  void newLeaderKeepsANameThatALateEventHasReturned() {
    expireName();
    Producer session = startImplicitSession();
    cluster.waitFor(cluster.admin.withdrawJoin(SOURCE, NAME, session.getSessionId(), true));
    cluster.runForSeconds(1);
    crashLeader();

    assertThat(withdrawJoin(session)).isEqualTo(State.MEMBER);
  }

  @Test
  void memberThatHasSavedAnEventStays() {
    cluster.waitFor(startImplicitSession().send(List.of(1L, 1L)));

    assertThat(withdrawJoin(startImplicitSession())).isEqualTo(State.MEMBER);
  }

  @Test
  void memberThatAnOperatorHasAddedMeanwhileStays() {
    Producer session = startImplicitSession();
    cluster.waitFor(cluster.admin.addProducer(SOURCE, NAME));

    assertThat(withdrawJoin(session)).isEqualTo(State.MEMBER);
  }

  @Test
  void delayedWithdrawalDoesNotFenceASuccessor() {
    Producer first = startImplicitSession();
    Producer successor = startImplicitSession();

    assertThat(withdrawJoin(first)).isEqualTo(State.MEMBER);
    assertThat(cluster.waitFor(successor.send(List.of(1L, 1L)))).isZero();
  }

  private void expireName() {
    startImplicitSession().abort();
    cluster.simulation.runFor(SessionStart.PROXIED_IDLE_TIMEOUT.plusSeconds(12));
  }

  private void crashLeader() {
    cluster.simulation.getNode(cluster.consensus.getLeaderId()).crash();
  }

  private Producer startImplicitSession() {
    return cluster.waitFor(
        cluster
            .connect(cluster.simulation.addClient())
            .openProducer(ProducerOptions.of(SOURCE, NAME), new SessionStart.Continuation(null)));
  }

  private State withdrawJoin(Producer session) {
    boolean hasLeft =
        cluster.waitFor(cluster.admin.withdrawJoin(SOURCE, NAME, session.getSessionId(), false));
    State state = cluster.getMetadata().getProducers(0).getLast().state();
    assertThat(hasLeft).isEqualTo(state != State.MEMBER);
    return state;
  }
}
