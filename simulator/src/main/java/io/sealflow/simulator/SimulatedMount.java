package io.sealflow.simulator;

import io.sealflow.protocol.env.ObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One host's view of a shared directory. Unmounted, it is an empty directory of that host. */
public final class SimulatedMount implements ObjectStore {
  private final ObjectStore share;
  private final ObjectStore mountPoint;
  private ObjectStore visibleStore;

  public SimulatedMount(Simulation simulation, ObjectStore share) {
    this.share = share;
    mountPoint = new SimulatedObjectStore(simulation);
    visibleStore = share;
  }

  public void setMounted(boolean isMounted) {
    visibleStore = isMounted ? share : mountPoint;
  }

  @Override
  public String getUrl() {
    return share.getUrl();
  }

  @Override
  public boolean canBeUnmounted() {
    return true;
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuffer contents) {
    return visibleStore.put(key, contents);
  }

  @Override
  public CompletableFuture<Boolean> create(String key, ByteBuffer contents) {
    return visibleStore.create(key, contents);
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key) {
    return visibleStore.get(key);
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key, long offset, int length) {
    return visibleStore.get(key, offset, length);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> list(String prefix) {
    return visibleStore.list(prefix);
  }

  @Override
  public CompletableFuture<Void> delete(String key) {
    return visibleStore.delete(key);
  }

  @Override
  public void close() {}
}
