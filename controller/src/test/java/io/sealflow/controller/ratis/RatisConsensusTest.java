package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.controller.consensus.Consensus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real Ratis servers on real files through restarts with old, empty and damaged disks. */
class RatisConsensusTest extends RatisGroupFixture {
  @Test
  void syncsTheSnapshotAndTheDirectoriesThatRatisLeavesUnsynced() throws IOException {
    int nodeId = (findLeader() + 1) % nodeIds.size();
    stopNode(nodeId);
    FileUtils.deleteFully(getDirectory(nodeId));
    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      startNode(nodeId);
      verifyAllNodes();
      recording.dump(recordingFile);
    }

    Path logDirectory = listFiles(nodeId, "current").getFirst();
    List<String> syncedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .map(event -> String.valueOf(event.getString("path")))
            .toList();
    assertThat(syncedPaths)
        .contains(logDirectory.toString(), getDirectory(nodeId).getParent().toString())
        .anyMatch(path -> path.matches(".*/tmp/snapshot-[^/]+/snapshot\\.\\d+_\\d+"));
  }

  @Test
  void restartedLeadersRejoinThroughSnapshots() throws IOException {
    commitValues(RatisSettings.SNAPSHOT_ENTRY_COUNT + 100);
    for (int round = 0; round < 3; round++) {
      int leaderId = findLeader();
      stopNode(leaderId);
      commitValues(5);
      if (round == 1) {
        FileUtils.deleteFully(getDirectory(leaderId));
      }
      startNode(leaderId);
      verifyAllNodes();
    }
    nodeIds.forEach(this::stopNode);
    nodeIds.forEach(this::startNode);
    verifyAllNodes();
  }

  /** Ratis alone loses the second batch here: node 1 on its old disk and node 2 elect a leader. */
  @ParameterizedTest
  @ValueSource(strings = {"old", "empty", "damaged"})
  void writesSurviveALossyDiskInTheCommittingMajority(String fault) throws Exception {
    Path copy = directory.resolve("copy");
    copyTree(getDirectory(1), copy);
    stopNode(2);
    commitValues(10);
    stopNode(0);
    stopNode(1);
    if (fault.equals("damaged")) {
      for (Path file : listFiles(1, "log_.*")) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[40] ^= 1;
        Files.write(file, bytes);
      }
    } else {
      FileUtils.deleteFully(getDirectory(1));
    }
    if (fault.equals("old")) {
      copyTree(copy, getDirectory(1));
    }
    startNode(1);
    startNode(2);
    Thread.sleep(1500);
    assertThat(group.values()).noneMatch(ThreadedController::isLeader);
    startNode(0);
    verifyAllNodes();
  }

  @ParameterizedTest
  @CsvSource({"intact, true", "old, false", "empty, true"})
  void twoControllersSurviveEachOthersRestartsWhileTheThirdIsGone(
      String disk, boolean restartsLeader) throws Exception {
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      copyTree(getDirectory(nodeId), directory.resolve("copy" + nodeId));
    }
    stopNode(2);
    commitValuesFor(Duration.ofSeconds(2));
    int nodeId = restartsLeader ? findLeader() : 1 - findLeader();
    for (int restartedId : List.of(nodeId, nodeId, 1 - nodeId)) {
      stopNode(restartedId);
      if (!disk.equals("intact")) {
        FileUtils.deleteFully(getDirectory(restartedId));
      }
      if (disk.equals("old")) {
        copyTree(directory.resolve("copy" + restartedId), getDirectory(restartedId));
      }
      startNode(restartedId);
      verifyAllNodes();
    }
    startNode(2);
    verifyAllNodes();
    stopNode(0);
    commitValues(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRestartBesideASilentControllerKeepsALeader(int silentOffset) {
    int silentId = (findLeader() + silentOffset) % 3;
    int restartedId = (silentId + 1) % 3;
    group.get(silentId).setIsolated(true);
    stopNode(restartedId);
    waitUntil(() -> group.values().stream().noneMatch(ThreadedController::isLeader));
    startNode(restartedId);

    commitValues(5);
    group.get(silentId).setIsolated(false);
    verifyAllNodes();
  }

  /** The copy is of the same session, and lacks only the values that node 0 lacks too. */
  @Test
  void anOldDiskBesideASilentControllerFoundsNoGroup() throws Exception {
    Path copy = directory.resolve("copy");
    copyTree(getDirectory(1), copy);
    group.get(0).setIsolated(true);
    waitUntil(() -> !group.get(0).isLeader());
    commitValues(5);
    group.get(2).setIsolated(true);
    stopNode(1);
    FileUtils.deleteFully(getDirectory(1));
    copyTree(copy, getDirectory(1));
    startNode(1);
    group.get(0).setIsolated(false);
    Thread.sleep(6000);
    assertThat(group.values()).noneMatch(ThreadedController::isLeader);
    group.get(2).setIsolated(false);
    verifyAllNodes();
  }

  /** Node 0 cannot know whether the other two have already committed more. */
  @Test
  void aSurvivorWaitsIfTheAbsentControllerWasStillAVoter() throws Exception {
    group.get(0).setIsolated(true);
    waitUntil(() -> !group.get(0).isLeader());
    commitValues(5);
    stopNode(2);
    stopNode(1);
    FileUtils.deleteFully(getDirectory(1));
    startNode(1);
    group.get(0).setIsolated(false);
    Thread.sleep(3000);
    assertThat(group.values()).noneMatch(ThreadedController::isLeader);
    startNode(2);
    verifyAllNodes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aControllerThatWasRemovedWhileCutOffJoinsAgain(boolean hasNewGroup) {
    int nodeId = findLeader();
    group.get(nodeId).setIsolated(true);
    waitUntil(() -> !group.get(nodeId).isLeader());
    commitValuesFor(Duration.ofSeconds(12));
    assertThat(group.get(nodeId).isVoter()).isFalse();
    if (hasNewGroup) {
      stopNode((nodeId + 1) % 3);
      startNode((nodeId + 1) % 3);
      commitValues(1);
    }
    group.get(nodeId).setIsolated(false);
    verifyAllNodes();
    stopNode((nodeId + 1) % 3);
    commitValues(5);
  }

  /** Ratis tells a removed voter to stop only if that voter's log ends before its removal. */
  @Test
  void aRemovedLeaderWithALongUncommittedTailJoinsAgain() throws InterruptedException {
    int nodeId = findLeader();
    group.get(nodeId).setIsolated(true);
    for (int value = -1; value > -200; value--) {
      var _ = group.get(nodeId).proposeValue(value);
    }
    waitUntil(() -> !group.get(nodeId).isLeader());
    commitValues(1);
    Thread.sleep(Duration.ofSeconds(12));
    commitValues(1);
    group.get(nodeId).setIsolated(false);
    verifyAllNodes();
    stopNode((nodeId + 1) % 3);
    commitValues(5);
  }

  @Test
  void electsAndKeepsALeaderWithARoundTripOf800Millis() {
    int leaderId = findLeader();
    group.values().forEach(node -> node.setSendDelay(Duration.ofMillis(400)));
    stopNode(leaderId);
    commitValues(1);
    ThreadedController leader = group.get(findLeader());
    for (int round = 0; round < 4; round++) {
      assertThat(leader.proposeValue(nextValue++).join()).isTrue();
    }
    startNode(leaderId);
    group.get(leaderId).setSendDelay(Duration.ofMillis(400));
    verifyAllNodes();
  }

  @Test
  void aSurvivorRestartsItsServerWhenTheOtherTwoReturnEmpty() throws IOException {
    int survivorId = findLeader();
    List<Integer> others = nodeIds.stream().filter(nodeId -> nodeId != survivorId).toList();
    others.forEach(this::stopNode);
    assertThat(group.get(survivorId).proposeValue(nextValue++).join()).isFalse();
    for (int nodeId : others) {
      FileUtils.deleteFully(getDirectory(nodeId));
      startNode(nodeId);
    }
    verifyAllNodes();
  }

  @Test
  void theLargestCommandIsReplicatedAndRecovered() {
    waitUntil(
        () ->
            group.get(findLeader()).proposeValue(nextValue++, Consensus.MAX_COMMAND_BYTES).join());
    acknowledged.add(nextValue - 1);
    verifyAllNodes();
    nodeIds.forEach(this::stopNode);
    nodeIds.forEach(this::startNode);
    verifyAllNodes();
  }

  /** The sessions that caught up in the failed attempt have nothing to append in the next one. */
  @Test
  void aGroupFormsAfterAFailedAdmission() throws InterruptedException {
    nodeIds.forEach(this::stopNode);
    nodeIds = List.of(0, 1, 2, 3, 4);
    nodeIds.forEach(this::startNode);
    group.get(4).setDropsRaftRequests(true);
    Thread.sleep(RatisSettings.ADMISSION_TIMEOUT.plusSeconds(3));
    group.get(4).setDropsRaftRequests(false);
    verifyAllNodes();
  }

  @Test
  void aBusyLeaderGivesUpAnAdmissionWhoseSessionHasEnded() throws InterruptedException {
    int nodeId = (findLeader() + 1) % nodeIds.size();
    stopNode(nodeId);
    startNode(nodeId);
    group.get(nodeId).setDropsRaftRequests(true);
    for (int round = 0; round < 50; round++) {
      commitValues(1);
      Thread.sleep(20);
    }
    stopNode(nodeId);
    startNode(nodeId);
    waitUntil(
        () -> {
          commitValues(1);
          return group.get(nodeId).isVoter();
        });
    verifyAllNodes();
  }

  @Test
  void aLeaderWithoutAMajorityStopsAdmitting() {
    int leaderId = findLeader();
    List<Integer> others = nodeIds.stream().filter(nodeId -> nodeId != leaderId).toList();
    others.forEach(this::stopNode);
    others.forEach(this::startNode);
    verifyAllNodes();
  }

  @Test
  void anIsolatedLeaderCommitsNothing() {
    ThreadedController leader = group.get(findLeader());
    leader.setIsolated(true);
    long lostValue = nextValue++;
    assertThat(leader.proposeValue(lostValue).join()).isFalse();
    commitValues(5);
    leader.setIsolated(false);
    verifyAllNodes();
    assertThat(leader.getValues()).doesNotContain(lostValue);
  }

  @Test
  void randomRestartsLoseNothing() throws Exception {
    long seed = Long.getLong("sealflow.seed", 1);
    Random random = new Random(seed);
    for (int round = 0; round < Integer.getInteger("sealflow.rounds", 4); round++) {
      // Later restarts hit the group while it is still founding or admitting.
      for (int restart = 0; restart < 3; restart++) {
        group.values().forEach(node -> node.proposeValue(nextValue++));
        List<Integer> failedNodeIds = nodeIds.stream().filter(_ -> random.nextBoolean()).toList();
        failedNodeIds.forEach(this::stopNode);
        if (restart == 0 && !failedNodeIds.isEmpty() && random.nextBoolean()) {
          FileUtils.deleteFully(getDirectory(failedNodeIds.getFirst()));
        }
        failedNodeIds.forEach(this::startNode);
        Thread.sleep(random.nextInt(500));
      }
      verifyAllNodes();
    }
  }

  /**
   * The third controller comes and goes while the other two remove it, restart and found groups.
   */
  @Test
  void randomAbsencesLoseNothing() throws Exception {
    Random random = new Random(Long.getLong("sealflow.seed", 1));
    for (int round = 0; round < Integer.getInteger("sealflow.rounds", 3); round++) {
      int absentId = random.nextInt(nodeIds.size());
      int lossyId = random.nextInt(nodeIds.size());
      stopNode(absentId);
      commitValuesFor(Duration.ofMillis(random.nextInt(600)));
      for (int restart = 0; restart < 3; restart++) {
        int nodeId = (absentId + 1 + random.nextInt(2)) % nodeIds.size();
        group.values().forEach(node -> node.proposeValue(nextValue++));
        stopNode(nodeId);
        if (nodeId == lossyId) {
          FileUtils.deleteFully(getDirectory(nodeId));
        }
        startNode(nodeId);
        Thread.sleep(random.nextInt(800));
      }
      startNode(absentId);
      verifyAllNodes();
    }
  }

  @Test
  void anUnknownFormatVersionIsRefusedAndChangesNothing() throws IOException {
    nodeIds.forEach(this::stopNode);
    Path snapshot = listFiles(0, "snapshot\\.\\d+_\\d+").getFirst();
    byte[] bytes = Files.readAllBytes(snapshot);
    bytes[0] = 9;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, (int) checksum.getValue());
    Files.write(snapshot, bytes);
    List<Path> files = listFiles(0, ".*");

    assertThatThrownBy(() -> startNode(0)).hasMessageContaining("format version 9");
    assertThat(listFiles(0, ".*")).isEqualTo(files);
  }
}
