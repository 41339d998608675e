package io.sealflow.simulator;

import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.env.ObjectStoreException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An object store in memory, with the controls for its faults. It outlives every node, so an
 * operation takes effect even if its caller has crashed. Nodes use it through {@link #completeOn}.
 */
public final class SimulatedObjectStore implements ObjectStore {
  private record StoredObject(byte[] bytes, long modifiedMillis) {}

  private final Simulation simulation;
  private final SplittableRandom random;
  private final NavigableMap<String, StoredObject> objects = new TreeMap<>();
  private long minLatencyNanos = 1_000_000;
  private long maxLatencyNanos = 20_000_000;
  private double failureProbability;
  private double stallProbability;
  private boolean isReachable = true;
  private boolean isImmediate;
  private Runnable changeListener = () -> {};

  public SimulatedObjectStore(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.splitRandom();
  }

  /** Sets the range of the delay of a request, and of a response; the default is 1 to 20 ms. */
  public void setLatency(Duration min, Duration max) {
    minLatencyNanos = min.toNanos();
    maxLatencyNanos = max.toNanos();
  }

  /**
   * Sets the probability that an operation fails. Half of the failed operations take effect, some
   * of them after their failure was reported.
   */
  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  /**
   * Sets the probability that an operation never gets a response, and fails only at {@link
   * #IDLE_TIMEOUT}. Half of those take effect, up to twice that timeout after their start.
   */
  public void setStallProbability(double probability) {
    stallProbability = probability;
  }

  /** While the store is unreachable, each new operation fails without an effect. */
  public void setReachable(boolean isReachable) {
    this.isReachable = isReachable;
  }

  /** Sets the listener that runs after each write and each deletion by an operation. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns the result of {@code operations}, which run without a delay or a fault. */
  public <T> T runImmediately(Supplier<CompletableFuture<T>> operations) {
    isImmediate = true;
    try {
      return operations.get().join();
    } finally {
      isImmediate = false;
    }
  }

  /** Lists the objects whose keys start with {@code prefix}, without a delay or a fault. */
  public List<ObjectInfo> listObjects(String prefix) {
    return objects.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .map(
            entry ->
                new ObjectInfo(
                    entry.getKey(), entry.getValue().bytes.length, entry.getValue().modifiedMillis))
        .toList();
  }

  /** Returns a copy of an object, without a delay or a fault. */
  public ByteBuffer readObject(String key) {
    return ByteBuffer.wrap(getBytes(key).clone());
  }

  /** Inverts one random bit of an object that is not empty. */
  public void corruptObject(String key) {
    byte[] bytes = getBytes(key);
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  /** Deletes an object, without a delay or a fault. */
  public void removeObject(String key) {
    objects.remove(key);
  }

  @Override
  public String getUrl() {
    return "simulated://archive";
  }

  @Override
  public boolean canBeUnmounted() {
    return false;
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuffer contents) {
    ObjectStore.checkKey(key);
    byte[] bytes = copyBytes(contents);
    return submit("write", key, () -> storeObject(key, bytes)).thenAccept(ignored -> {});
  }

  @Override
  public CompletableFuture<Boolean> create(String key, ByteBuffer contents) {
    ObjectStore.checkKey(key);
    byte[] bytes = copyBytes(contents);
    return submit(
        "create",
        key,
        () ->
            objects.containsKey(key)
                ? Arrays.equals(getBytes(key), bytes)
                : storeObject(key, bytes));
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key) {
    ObjectStore.checkKey(key);
    return submit("read", key, () -> readObject(key));
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key, long offset, int length) {
    ObjectStore.checkKey(key);
    return submit(
        "read",
        key,
        () -> {
          byte[] bytes = getBytes(key);
          if (offset + length > bytes.length) {
            throw ObjectStoreException.ofShortObject(this, key, offset + length);
          }
          return ByteBuffer.wrap(Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
        });
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> list(String prefix) {
    return submit("list", prefix, () -> listObjects(prefix));
  }

  @Override
  public CompletableFuture<Void> delete(String key) {
    ObjectStore.checkKey(key);
    return submit("delete", key, () -> deleteObject(key)).thenAccept(ignored -> {});
  }

  @Override
  public void close() {}

  private <T> CompletableFuture<T> submit(String operation, String key, Supplier<T> effect) {
    if (isImmediate) {
      return CompletableFuture.supplyAsync(effect, Runnable::run);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    if (isReachable && stallProbability > 0 && random.nextDouble() < stallProbability) {
      var timeout = ObjectStoreException.ofFailure(this, operation, key, "injected stall", null);
      simulation.schedule(IDLE_TIMEOUT, () -> result.completeExceptionally(timeout));
      if (random.nextBoolean()) {
        simulation.schedule(
            Duration.ofNanos(random.nextLong(2 * IDLE_TIMEOUT.toNanos())),
            () -> applyEffect(effect, new CompletableFuture<>()));
      }
      return result;
    }
    boolean fails = !isReachable || random.nextDouble() < failureProbability;
    if (fails) {
      var failure = ObjectStoreException.ofFailure(this, operation, key, "injected fault", null);
      simulation.schedule(drawLatency(), () -> result.completeExceptionally(failure));
    }
    if (!fails || (isReachable && random.nextBoolean())) {
      simulation.schedule(
          drawLatency(), () -> applyEffect(effect, fails ? new CompletableFuture<>() : result));
    }
    return result;
  }

  private <T> void applyEffect(Supplier<T> effect, CompletableFuture<T> result) {
    try {
      T value = effect.get();
      simulation.schedule(drawLatency(), () -> result.complete(value));
    } catch (ObjectStoreException failure) {
      simulation.schedule(drawLatency(), () -> result.completeExceptionally(failure));
    }
  }

  private Duration drawLatency() {
    return Duration.ofNanos(random.nextLong(minLatencyNanos, maxLatencyNanos + 1));
  }

  private boolean storeObject(String key, byte[] bytes) {
    long nowMillis = Simulation.START_WALL_CLOCK_MILLIS + simulation.getElapsedNanos() / 1_000_000;
    objects.put(key, new StoredObject(bytes, nowMillis));
    changeListener.run();
    return true;
  }

  private boolean deleteObject(String key) {
    removeObject(key);
    changeListener.run();
    return true;
  }

  private byte[] getBytes(String key) {
    StoredObject object = objects.get(key);
    if (object == null) {
      throw ObjectStoreException.ofMissingObject(this, key);
    }
    return object.bytes;
  }

  private static byte[] copyBytes(ByteBuffer contents) {
    byte[] bytes = new byte[contents.remaining()];
    contents.duplicate().get(bytes);
    return bytes;
  }
}
