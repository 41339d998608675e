package io.sealflow.client;

import io.sealflow.api.Schema;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
      call.answers[index] = answer;
      call.recordBytes += answer.getRecordBytes();
      if (call.recordBytes > MAX_RECORD_BYTES) {
        call.result.completeExceptionally(
            new IllegalArgumentException(
                "the records of the %d keys exceed %d bytes; look up fewer at a time"
                    .formatted(call.answers.length, MAX_RECORD_BYTES)));
      }
      if (--call.missingCount == 0) {
        call.result.complete(Collections.unmodifiableList(Arrays.asList(call.answers)));
      }
    }
  }

  private final Schema keySchema;
  private final List<byte[]> keys;
  private final Requirement requirement;
  private final LookupAnswer[] answers;
  private final CompletableFuture<List<LookupAnswer>> result = new CompletableFuture<>();
  private int missingCount;
  private long recordBytes;

  LookupCall(Schema keySchema, List<byte[]> keys, Requirement requirement) {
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
    items.forEach(item -> item.call.result.completeExceptionally(failure));
  }
}
