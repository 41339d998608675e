package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forked histories, interrupted restarts, stalled disks and long logs. */
class RatisRecoveryTest extends RatisGroupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoreAdvancedLogOfAnotherHistoryIsRefusedAndChangesNothing(boolean isOtherCluster)
      throws IOException {
    DiskIdentity abandoned = forkHistory(isOtherCluster);
    nodeIds.forEach(nodeId -> identities.put(nodeId, group.get(nodeId).getLatestIdentity()));
    nodeIds.forEach(this::stopNode);
    List<Path> files = installAbandonedDisk(abandoned);

    nodeIds.forEach(this::startNode);

    assertThat(waitForFailure())
        .hasMessageContainingAll("node node-2", "a history that the controllers lack");
    assertThat(listFiles(2, ".*")).isEqualTo(files);
    stopNode(2);
    failures.clear();
    FileUtils.deleteFully(getDirectory(2));
    identities.remove(2);
    startNode(2);
    verifyAllNodes();
  }

  @Test
  void noGroupFormsFromTwoHistoriesAndAnEmptyDisk() throws IOException {
    DiskIdentity abandoned = forkHistory(false);
    identities.put(0, group.get(0).getLatestIdentity());
    nodeIds.forEach(this::stopNode);
    FileUtils.deleteFully(getDirectory(1));
    installAbandonedDisk(abandoned);
    List<Path> files = listFiles(0, ".*");

    nodeIds.forEach(this::startNode);

    assertThat(waitForFailure()).hasMessageContaining("[[0, 1], [1, 2]]");
    assertThat(listFiles(0, ".*")).isEqualTo(files);
  }

  @Test
  void aDiskThatNoLeaderHasAcceptedDoesNotJoinARunningGroup() throws IOException {
    DiskIdentity abandoned = forkHistory(false);
    stopNode(2);
    List<Path> files = installAbandonedDisk(abandoned);

    startNode(2);
    commitValuesFor(Duration.ofSeconds(3));

    assertThat(listFiles(2, ".*")).isEqualTo(files);
  }

  /** Node 0 founds the group of two, because it has the lower id and an equal log. */
  @Test
  void aFounderMayRestartBeforeItHasAdmittedItsOnlyPartner() throws Exception {
    stopNode(2);
    commitValuesFor(Duration.ofSeconds(2));
    verifyAllNodes();
    stopNode(0);
    List<Path> logDirectories = listFiles(1, "current");
    group.get(1).setDropsRaftRequests(true);
    startNode(0);
    waitUntil(() -> getDirectory(1).toFile().list().length > logDirectories.size());

    stopNode(0);
    group.get(1).setDropsRaftRequests(false);
    startNode(0);

    verifyAllNodes();
  }

  @Test
  void anAppendThatArrivesAfterALaterOneDoesNotReachRatis() {
    int leaderId = findLeader();
    ThreadedController follower = group.get((leaderId + 1) % nodeIds.size());
    List<Message> messages = new CopyOnWriteArrayList<>();
    follower.setMessageListener(messages::add);
    verifyAllNodes();
    RatisMessages.RaftRequest append =
        messages.stream()
            .filter(RatisMessages.RaftRequest.class::isInstance)
            .map(RatisMessages.RaftRequest.class::cast)
            .filter(request -> request.method() == RatisMessages.Method.APPEND_ENTRIES)
            .findFirst()
            .orElseThrow();
    long earlierCallId = append.callId() - Integer.MAX_VALUE;
    CompletableFuture<RatisMessages.RaftReply> result = new CompletableFuture<>();
    group
        .get(leaderId)
        .setMessageListener(
            message -> {
              if (message instanceof RatisMessages.RaftReply reply
                  && reply.callId() == earlierCallId) {
                result.complete(reply);
              }
            });

    follower.receiveMessage(
        leaderId,
        new RatisMessages.RaftRequest(
            earlierCallId, append.session(), append.method(), append.body()));

    waitUntil(result::isDone);
    assertThat(result.join().error()).contains("arrived after a later one");
  }

  @Test
  void aLeaderWithAStalledDiskIsReplacedAndRejoins() {
    ThreadedController leader = group.get(findLeader());
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    leader.stallDiskUntil(recovery);
    try {
      var _ = leader.proposeValue(nextValue++);

      waitUntil(() -> !leader.isLeader());
      commitValuesFor(Duration.ofSeconds(10));
    } finally {
      recovery.complete(null);
    }

    verifyAllNodes();
  }

  @Test
  void aFollowerWithAStalledDiskIsRemovedSoThatAnotherMayRestart() {
    int leaderId = findLeader();
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    ThreadedController stalled = group.get((leaderId + 1) % 3);
    stalled.stallDiskUntil(recovery);
    try {
      commitValues(1);
      AtomicLong lastRequestNanos = new AtomicLong(System.nanoTime());
      stalled.setMessageListener(
          message -> {
            if (message instanceof RatisMessages.RaftRequest) {
              lastRequestNanos.set(System.nanoTime());
            }
          });
      waitUntil(
          () -> System.nanoTime() - lastRequestNanos.get() > Duration.ofSeconds(12).toNanos());

      stopNode((leaderId + 2) % 3);
      startNode((leaderId + 2) % 3);
      commitValues(1);
    } finally {
      recovery.complete(null);
    }

    verifyAllNodes();
  }

  @Test
  void aLeaderIsElectedAndKeptWhileEachSyncTakes900Millis() {
    group.values().forEach(node -> node.setSyncDelay(Duration.ofMillis(900)));
    stopNode(findLeader());

    for (int round = 0; round < 5; round++) {
      commitValues(1);
    }

    ThreadedController leader = group.get(findLeader());
    for (int round = 0; round < 3; round++) {
      assertThat(leader.proposeValue(nextValue++).join()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void theLeaderIsKeptWhenSyncsSuddenlyTakeThreeSeconds(
      boolean isLeaderSlow, boolean areFollowersSlow) {
    verifyAllNodes();
    ThreadedController leader = group.get(findLeader());
    group.values().stream()
        .filter(node -> node.equals(leader) ? isLeaderSlow : areFollowersSlow)
        .forEach(node -> node.setSyncDelay(Duration.ofSeconds(3)));

    for (int round = 0; round < 2; round++) {
      assertThat(leader.proposeValue(nextValue++).join()).isTrue();
    }
  }

  /** An expected failure; see journal/bug-slow-controller-disks.md. */
  @Test
  void knownBugSyncsOfMoreThanFiveSecondsEndTheLeadership() {
    ThreadedController leader = group.get(findLeader());
    CompletableFuture<Boolean> recovery = new CompletableFuture<>();
    group.values().forEach(node -> node.stallDiskUntil(recovery));

    // Without the bug, the leader would commit the value once the syncs have returned.
    CompletableFuture<Boolean> proposal = leader.proposeValue(nextValue++);
    recovery.completeOnTimeout(true, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);

    assertThat(proposal.join()).as("true once the bug is fixed").isFalse();
    recovery.complete(true);
    verifyAllNodes();
  }

  @Test
  void theFoundingSnapshotHoldsTheStateInsteadOfAllCommands() throws IOException {
    int commandBytes = 1 << 20;
    while ((long) acknowledged.size() * commandBytes < RatisSettings.SNAPSHOT_LOG_BYTES * 3 / 2) {
      if (group.get(findLeader()).proposeValue(nextValue++, commandBytes).join()) {
        acknowledged.add(nextValue - 1);
      }
    }
    verifyAllNodes();
    nodeIds.forEach(this::stopNode);
    nodeIds.forEach(this::startNode);
    verifyAllNodes();
    nodeIds.forEach(this::stopNode);

    assertThat(listFiles(0, "snapshot\\.\\d+_\\d+"))
        .isNotEmpty()
        .allMatch(file -> file.toFile().length() < commandBytes);
  }

  @Test
  void aFewLargeCommandsDoNotAccumulateInTheLog() {
    int commandBytes = 8 << 20;
    while ((long) acknowledged.size() * commandBytes < 7 * RatisSettings.SNAPSHOT_LOG_BYTES) {
      if (group.get(findLeader()).proposeValue(nextValue++, commandBytes).join()) {
        acknowledged.add(nextValue - 1);
      }
    }
    verifyAllNodes();

    waitUntil(() -> getLogBytes(0) < 4 * RatisSettings.SNAPSHOT_LOG_BYTES);
  }

  /**
   * Saves a disk of node 2 from a later generation, and returns its identity. The group continues
   * from an earlier backup, or from empty disks if {@code isOtherCluster}.
   */
  private DiskIdentity forkHistory(boolean isOtherCluster) throws IOException {
    nodeIds.forEach(this::stopNode);
    for (int nodeId : nodeIds) {
      copyTree(getDirectory(nodeId), directory.resolve("backup" + nodeId));
    }
    int backupCount = isOtherCluster ? 0 : acknowledged.size();
    DiskIdentity abandoned = DiskIdentity.EMPTY;
    for (int restart = 0; restart < 2; restart++) {
      nodeIds.forEach(this::startNode);
      verifyAllNodes();
      abandoned = group.get(2).getLatestIdentity();
      nodeIds.forEach(this::stopNode);
    }
    copyTree(getDirectory(2), directory.resolve("abandoned"));
    for (int nodeId : nodeIds) {
      FileUtils.deleteFully(getDirectory(nodeId));
      if (!isOtherCluster) {
        copyTree(directory.resolve("backup" + nodeId), getDirectory(nodeId));
      }
    }
    acknowledged.subList(backupCount, acknowledged.size()).clear();
    nodeIds.forEach(this::startNode);
    verifyAllNodes();
    return abandoned;
  }

  private List<Path> installAbandonedDisk(DiskIdentity identity) throws IOException {
    FileUtils.deleteFully(getDirectory(2));
    copyTree(directory.resolve("abandoned"), getDirectory(2));
    identities.put(2, identity);
    return listFiles(2, ".*");
  }

  private long getLogBytes(int nodeId) {
    try {
      return listFiles(nodeId, "log_.*").stream().mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException | UncheckedIOException purged) {
      return Long.MAX_VALUE;
    }
  }

  private Throwable waitForFailure() {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (failures.isEmpty()) {
      assertThat(group.values()).noneMatch(ThreadedController::isLeader);
      assertThat(System.nanoTime()).isLessThan(deadlineNanos);
      LockSupport.parkNanos(10_000_000);
    }
    return failures.getFirst();
  }
}
