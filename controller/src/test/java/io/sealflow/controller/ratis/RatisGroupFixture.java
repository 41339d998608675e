package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.MachineMemory;
import io.sealflow.protocol.metadata.DiskIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts a group of real Ratis servers on real files for each test. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class RatisGroupFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir Path directory;
  final Map<Integer, ThreadedController> group = new ConcurrentHashMap<>();
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final List<Long> acknowledged = new ArrayList<>();
  List<Integer> nodeIds =
      IntStream.range(0, Integer.getInteger("sealflow.controllerCount", 3)).boxed().toList();
  final Map<Integer, DiskIdentity> identities = new HashMap<>();
  final Map<Integer, MachineMemory> memories = new HashMap<>();
  long nextValue;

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

  Path getDirectory(int nodeId) {
    return directory.resolve("node" + nodeId);
  }

  void startNode(int nodeId) {
    new ThreadedController(
        nodeId,
        nodeIds,
        getDirectory(nodeId),
        identities.getOrDefault(nodeId, DiskIdentity.EMPTY),
        memories.computeIfAbsent(nodeId, _ -> new HeapMemory()),
        group,
        failures);
  }

  void stopNode(int nodeId) {
    group.get(nodeId).close();
  }

  int findLeader() {
    int[] leaderId = {-1};
    waitUntil(
        () -> {
          group.forEach((nodeId, node) -> leaderId[0] = node.isLeader() ? nodeId : leaderId[0]);
          return leaderId[0] >= 0;
        });
    return leaderId[0];
  }

  void commitValues(int count) {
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

  void commitValuesFor(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    waitUntil(
        () -> {
          commitValues(1);
          return System.nanoTime() >= endNanos;
        });
  }

  void verifyAllNodes() {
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

  void waitUntilJoined(int nodeId) {
    waitUntil(() -> group.get(nodeId).isVoter());
  }

  void waitUntil(BooleanSupplier condition) {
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

  List<Path> listFiles(int nodeId, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(getDirectory(nodeId))) {
      return paths.filter(path -> path.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }

  private static final class HeapMemory implements MachineMemory {
    private final Map<Integer, long[]> slots = new ConcurrentSkipListMap<>();

    @Override
    public List<long[]> readSlots() {
      return List.copyOf(slots.values());
    }

    @Override
    public void writeSlot(int index, long[] values) {
      slots.put(index, values.clone());
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
