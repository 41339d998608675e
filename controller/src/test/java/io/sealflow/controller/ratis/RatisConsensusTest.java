package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.wire.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real Ratis servers on real files through restarts with old, empty and damaged disks. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RatisConsensusTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir Path directory;
  private final Map<Integer, ThreadedController> group = new ConcurrentHashMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Long> acknowledged = new ArrayList<>();
  private List<Integer> nodeIds =
      IntStream.range(0, Integer.getInteger("sealflow.controllerCount", 3)).boxed().toList();
  private final Map<Integer, DiskIdentity> identities = new HashMap<>();
  private long nextValue;

  @BeforeEach
  void startGroup() {
    nodeIds.forEach(this::startNode);
    commitValues(5);
    verifyAllNodes();
  }

  @AfterEach
  void stopGroup() {
    List.copyOf(group.values()).forEach(ThreadedController::close);
  }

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
  void aLateAppendDoesNotMakeAFollowerForgetTheThirdVoter() throws Exception {
    stopNode(2);
    commitValuesFor(Duration.ofSeconds(2));
    int leaderId = findLeader();
    ThreadedController follower = group.get(1 - leaderId);
    List<Message> earlierMessages = new CopyOnWriteArrayList<>();
    follower.setMessageListener(earlierMessages::add);
    commitValues(1);
    follower.setMessageListener(_ -> {});
    startNode(2);
    verifyAllNodes();
    follower.setIsolated(true);
    earlierMessages.stream()
        .filter(RatisMessages.RaftRequest.class::isInstance)
        .forEach(message -> follower.receiveMessage(leaderId, message));
    waitUntil(() -> !follower.isLeader());
    commitValues(5);

    stopNode(leaderId);
    stopNode(2);
    FileUtils.deleteFully(getDirectory(leaderId));
    startNode(leaderId);
    follower.setIsolated(false);
    Thread.sleep(3000);
    assertThat(group.values()).noneMatch(ThreadedController::isLeader);
    startNode(2);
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

  private Throwable waitForFailure() {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (failures.isEmpty()) {
      assertThat(group.values()).noneMatch(ThreadedController::isLeader);
      assertThat(System.nanoTime()).isLessThan(deadlineNanos);
      LockSupport.parkNanos(10_000_000);
    }
    return failures.getFirst();
  }

  private Path getDirectory(int nodeId) {
    return directory.resolve("node" + nodeId);
  }

  private void startNode(int nodeId) {
    new ThreadedController(
        nodeId,
        nodeIds,
        getDirectory(nodeId),
        identities.getOrDefault(nodeId, DiskIdentity.EMPTY),
        group,
        failures);
  }

  private void stopNode(int nodeId) {
    group.get(nodeId).close();
  }

  private int findLeader() {
    int[] leaderId = {-1};
    waitUntil(
        () -> {
          group.forEach((nodeId, node) -> leaderId[0] = node.isLeader() ? nodeId : leaderId[0]);
          return leaderId[0] >= 0;
        });
    return leaderId[0];
  }

  private void commitValues(int count) {
    int targetCount = acknowledged.size() + count;
    waitUntil(
        () -> {
          ThreadedController leader = group.get(findLeader());
          Map<Long, CompletableFuture<Boolean>> results = new TreeMap<>();
          while (acknowledged.size() + results.size() < targetCount) {
            results.put(nextValue, leader.proposeValue(nextValue++));
          }
          results.entrySet().stream()
              .filter(result -> result.getValue().join())
              .map(Map.Entry::getKey)
              .forEach(acknowledged::add);
          return acknowledged.size() == targetCount;
        });
  }

  private void commitValuesFor(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    waitUntil(
        () -> {
          commitValues(1);
          return System.nanoTime() >= endNanos;
        });
  }

  private void verifyAllNodes() {
    commitValues(1);
    waitUntil(
        () -> group.values().stream().map(ThreadedController::getValues).distinct().count() == 1);
    List<Long> values = group.get(findLeader()).getValues();
    assertThat(values).doesNotHaveDuplicates();
    assertThat(new HashSet<>(values).containsAll(acknowledged))
        .as("acknowledged values survive")
        .isTrue();
    group.keySet().forEach(this::waitUntilJoined);
  }

  private void waitUntilJoined(int nodeId) {
    waitUntil(() -> group.get(nodeId).isVoter());
  }

  private void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(failures).isEmpty();
      assertThat(System.nanoTime())
          .as("the condition holds before the timeout")
          .isLessThan(deadlineNanos);
      LockSupport.parkNanos(10_000_000);
    }
    assertThat(failures).isEmpty();
  }

  private List<Path> listFiles(int nodeId, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(getDirectory(nodeId))) {
      return paths.filter(path -> path.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
