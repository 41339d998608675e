package io.sealflow.protocol.env;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A view of {@code store} whose futures complete in tasks of {@code executor}. */
record ExecutorBoundObjectStore(ObjectStore store, Executor executor) implements ObjectStore {
  @Override
  public String getUrl() {
    return store.getUrl();
  }

  @Override
  public boolean canBeUnmounted() {
    return store.canBeUnmounted();
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuffer contents) {
    return bindFuture(store.put(key, contents));
  }

  @Override
  public CompletableFuture<Boolean> create(String key, ByteBuffer contents) {
    return bindFuture(store.create(key, contents));
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key) {
    return bindFuture(store.get(key));
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key, long offset, int length) {
    return bindFuture(store.get(key, offset, length));
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> list(String prefix) {
    return bindFuture(store.list(prefix));
  }

  @Override
  public CompletableFuture<Void> delete(String key) {
    return bindFuture(store.delete(key));
  }

  @Override
  public void close() {
    store.close();
  }

  private <T> CompletableFuture<T> bindFuture(CompletableFuture<T> future) {
    return future.whenCompleteAsync((value, failure) -> {}, executor);
  }
}
