package io.sealflow.protocol.env;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A failed operation of an {@link ObjectStore}. The message names the object's URL. */
public final class ObjectStoreException extends RuntimeException {
  private final boolean isMissing;

  private ObjectStoreException(String message, boolean isMissing, @Nullable Throwable cause) {
    super(message, cause);
    this.isMissing = isMissing;
  }

  public static ObjectStoreException ofMissingObject(ObjectStore store, String key) {
    return new ObjectStoreException(
        "the object %s/%s is missing".formatted(store.getUrl(), key), true, null);
  }

  /** Reports that an object has fewer than {@code expectedSize} bytes. */
  public static ObjectStoreException ofShortObject(
      ObjectStore store, String key, long expectedSize) {
    return new ObjectStoreException(
        "the object %s/%s is shorter than the expected %d bytes"
            .formatted(store.getUrl(), key, expectedSize),
        false,
        null);
  }

  /** Reports that {@code operation}, such as "write", failed for {@code reason}. */
  public static ObjectStoreException ofFailure(
      ObjectStore store, String operation, String key, String reason, @Nullable Throwable cause) {
    return new ObjectStoreException(
        "cannot %s %s/%s: %s".formatted(operation, store.getUrl(), key, reason), false, cause);
  }

  /** Returns whether a future failed because the store was reached and has no such object. */
  public static boolean isMissing(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ObjectStoreException exception && exception.isMissing;
  }
}
