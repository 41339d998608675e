package io.sealflow.objectstore;

import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.env.ObjectStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs the blocking operations of a subclass in an {@link OperationPool}. */
abstract class BlockingObjectStore implements ObjectStore {

  private final String url;
  private final OperationPool operations;

  BlockingObjectStore(String url, Thread.Builder threads) {
    this.url = url;
    operations =
        new OperationPool(
            threads.name("object-store-", 0).factory(), IDLE_TIMEOUT, System::nanoTime);
  }

  /** Restarts the idle timeout of the operation that the calling thread runs. */
  final void recordProgress() {
    operations.recordProgress();
  }

  /** Returns false if {@code isExclusive} is set and the key exists. */
  abstract boolean writeObject(String key, ByteBuffer contents, boolean isExclusive)
      throws IOException;

  abstract ByteBuffer readObject(String key) throws IOException;

  /** Returns fewer than {@code length} bytes if the object ends before them. */
  abstract ByteBuffer readRange(String key, long offset, int length) throws IOException;

  abstract List<ObjectInfo> listObjects(String prefix) throws IOException;

  abstract void deleteObject(String key) throws IOException;

  /** Converts the {@code failure} of an operation, such as "read", to one that users understand. */
  abstract ObjectStoreException convertFailure(String operation, String key, Exception failure);

  @Override
  public final String getUrl() {
    return url;
  }

  @Override
  public final CompletableFuture<Void> put(String key, ByteBuffer contents) {
    ObjectStore.checkKey(key);
    ByteBuffer bytes = contents.slice();
    return submit("write", key, () -> writeObject(key, bytes, false)).thenAccept(_ -> {});
  }

  @Override
  public final CompletableFuture<Boolean> create(String key, ByteBuffer contents) {
    ObjectStore.checkKey(key);
    ByteBuffer bytes = contents.slice();
    return submit(
        "create",
        key,
        () -> writeObject(key, bytes.slice(), true) || readObject(key).equals(bytes));
  }

  @Override
  public final CompletableFuture<ByteBuffer> get(String key) {
    ObjectStore.checkKey(key);
    return submit("read", key, () -> readObject(key));
  }

  @Override
  public final CompletableFuture<ByteBuffer> get(String key, long offset, int length) {
    ObjectStore.checkKey(key);
    return submit(
        "read",
        key,
        () -> {
          ByteBuffer bytes = readRange(key, offset, length);
          if (bytes.remaining() != length) {
            throw ObjectStoreException.ofShortObject(this, key, offset + length);
          }
          return bytes;
        });
  }

  @Override
  public final CompletableFuture<List<ObjectInfo>> list(String prefix) {
    return submit("list", prefix, () -> listObjects(prefix));
  }

  @Override
  public final CompletableFuture<Void> delete(String key) {
    ObjectStore.checkKey(key);
    Callable<Boolean> deletion =
        () -> {
          deleteObject(key);
          return true;
        };
    return submit("delete", key, deletion).thenAccept(_ -> {});
  }

  @Override
  public void close() {
    operations.close();
  }

  private <T> CompletableFuture<T> submit(String operation, String key, Callable<T> task) {
    return operations
        .submitTask(task)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof Exception exception
                            && !(failure instanceof ObjectStoreException)
                        ? convertFailure(operation, key, exception)
                        : failure));
  }
}
