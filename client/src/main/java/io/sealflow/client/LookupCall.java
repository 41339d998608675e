package io.sealflow.client;

import io.sealflow.api.Schema;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The keys of one call of a {@link SinkTable}, and their answers so far. */
final class LookupCall {
  private static final long MAX_RECORD_BYTES = 64 << 20;

  /** What the answers must reflect, and how long a call waits for that. */
  record Requirement(@Nullable Cursor cursor, long completeBefore, Duration maxWait) {}

  /** The key at {@code index} of {@code call}. */
  record Item(LookupCall call, int index) {
    byte[] getKey() {
      return call.keys.get(index);
    }

    boolean isFailed() {
      return call.result.isCompletedExceptionally();
    }

    void setAnswer(LookupAnswer answer) {
      if (isFailed()) {
        return;
      }
      call.recordBytes += answer.getRecordBytes();
      try {
        call.sizeCheck.accept(call.recordBytes);
      } catch (RuntimeException refusal) {
        call.fail(refusal);
        return;
      }
      call.answers[index] = answer;
      if (--call.missingCount == 0) {
        call.result.complete(Collections.unmodifiableList(Arrays.asList(call.answers)));
      }
    }
  }

  private final Schema keySchema;
  private final List<byte[]> keys;
  private final Requirement requirement;
  private final LongConsumer sizeCheck;
  private final LookupAnswer[] answers;
  private final CompletableFuture<List<LookupAnswer>> result = new CompletableFuture<>();
  private int missingCount;
  private long recordBytes;

  LookupCall(Schema keySchema, List<byte[]> keys, Requirement requirement, LongConsumer sizeCheck) {
    this.sizeCheck = sizeCheck;
    this.keySchema = keySchema;
    this.keys = keys;
    this.requirement = requirement;
    answers = new LookupAnswer[keys.size()];
    missingCount = keys.size();
    if (keys.isEmpty()) {
      result.complete(List.of());
    }
  }

  void addItems(List<Item> items) {
    for (int index = 0; index < keys.size(); index++) {
      items.add(new Item(this, index));
    }
  }

  Schema getKeySchema() {
    return keySchema;
  }

  Requirement getRequirement() {
    return requirement;
  }

  CompletableFuture<List<LookupAnswer>> getResult() {
    return result;
  }

  static void failItems(List<Item> items, RuntimeException failure) {
    items.forEach(item -> item.call.fail(failure));
  }

  /** The default limit on the records of a call. */
  static void checkRecordBytes(long byteCount) {
    if (byteCount > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "the records of the keys exceed %d bytes; look up fewer at a time"
              .formatted(MAX_RECORD_BYTES));
    }
  }

  /** Drops the answers, because the requests to other shards still refer to this call. */
  private void fail(RuntimeException failure) {
    if (!result.isDone()) {
      Arrays.fill(answers, null);
      result.completeExceptionally(failure);
    }
  }
}
