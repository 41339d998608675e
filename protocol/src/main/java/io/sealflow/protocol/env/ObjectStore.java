package io.sealflow.protocol.env;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/**
 * Durable objects by key, outside the cluster. An object appears whole or not at all, and every
 * operation sees the effect of each one that completed before it began.
 *
 * <p>No method blocks, and any thread may call them. A future fails with an {@link
 * ObjectStoreException}. A failed write or deletion may have taken effect, or may still do so. A
 * buffer's position is not changed, and its contents must stay unchanged until the future is done.
 */
public interface ObjectStore extends AutoCloseable {
  /**
   * Segments of letters, digits and {@code ._=-}, separated by slashes. None starts with a period.
   * No key may be a proper prefix of another key's segments, as {@code a} is of {@code a/b}.
   */
  Pattern KEY_PATTERN = Pattern.compile("[\\w=-][\\w.=-]*(/[\\w=-][\\w.=-]*)*");

  /**
   * An operation fails once it has transferred nothing for this long, so every future completes.
   */
  Duration IDLE_TIMEOUT = Duration.ofSeconds(40);

  /**
   * An entry of a listing.
   *
   * @param modifiedMillis the time of the last write, by the store's clock
   */
  record ObjectInfo(String key, long size, long modifiedMillis) {}

  /** Returns the location of the store, without a trailing slash. */
  String getUrl();

  /** Returns whether the store appears empty, instead of failing, while its storage is absent. */
  boolean canBeUnmounted();

  /** Stores the remaining bytes of {@code contents}, replacing any object with this key. */
  CompletableFuture<Void> put(String key, ByteBuffer contents);

  /**
   * Stores {@code contents} unless the key exists. The result is whether the object now has these
   * contents, so a call that failed can be repeated. Of concurrent calls with different contents,
   * at most one succeeds.
   */
  CompletableFuture<Boolean> create(String key, ByteBuffer contents);

  /** Reads a whole object. */
  CompletableFuture<ByteBuffer> get(String key);

  /** Reads exactly {@code length} bytes, at least one. Fails if the object ends before them. */
  CompletableFuture<ByteBuffer> get(String key, long offset, int length);

  /** Lists the objects whose keys start with {@code prefix}, sorted by key. */
  CompletableFuture<List<ObjectInfo>> list(String prefix);

  /** Deletes an object if it exists. */
  CompletableFuture<Void> delete(String key);

  /** Releases threads and connections. Pending operations may never complete. */
  @Override
  void close();

  /** Returns a view of this store whose futures complete in tasks of {@code executor}. */
  default ObjectStore completeOn(Executor executor) {
    return new ExecutorBoundObjectStore(this, executor);
  }

  /** Throws {@link IllegalArgumentException} unless {@code key} matches {@link #KEY_PATTERN}. */
  static void checkKey(String key) {
    if (!KEY_PATTERN.matcher(key).matches()) {
      throw new IllegalArgumentException("invalid object key '" + key + "'");
    }
  }
}
