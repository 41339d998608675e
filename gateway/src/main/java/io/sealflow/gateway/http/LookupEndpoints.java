package io.sealflow.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.sealflow.api.Schema;
import io.sealflow.client.ConsumerException;
import io.sealflow.client.Cursor;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkTable;
import io.sealflow.gateway.format.DecimalNotation;
import io.sealflow.gateway.format.LookupText;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.lookup.LookupMessages;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The endpoints that look up keys in the tables of sinks. */
final class LookupEndpoints {
  static final List<String> PARAMETERS =
      List.of("complete_before", "cursor", "wait_ms", "decimals");

  private static final long DEFAULT_WAIT_MILLIS = 1000;
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final int MAX_BODY_BYTES = 1 << 20;

  /**
   * Half is the heap of a parsed key and its answer, and half that of a short record and its text.
   */
  private static final long BYTES_PER_KEY = 2048;

  /** The keys are parsed, and encoded for the workers. */
  private static final long COPIES_PER_BODY_BYTE = 2;

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

  /** The body of a batch. Its other members take precedence over the parameters. */
  record BatchBody(
      @Nullable JsonNode keys,
      @Nullable String completeBefore,
      @Nullable String cursor,
      @Nullable Long waitMs) {}

  private interface AnswerWriter {
    void writeAnswers(List<LookupAnswer> answers, DecimalNotation decimals, OutputStream output)
        throws IOException;
  }

  private record KeyReservation(MemorySemaphore.Reservation reservation, long byteCount) {}

  private final SealflowClient client;
  private final MemorySemaphore keyMemory;

  /** For lookups of up to {@link #smallLookupBytes}, so that they do not wait behind large ones. */
  private final MemorySemaphore smallKeyMemory;

  /** For lookups that may wait beyond the default, so that no other queues behind them. */
  private final MemorySemaphore longWaitMemory;

  private final long smallLookupBytes;
  private final MemorySemaphore responseMemory;
  private final Map<String, SinkTable> tables = new ConcurrentHashMap<>();

  LookupEndpoints(
      SealflowClient client,
      long poolBytes,
      long smallLookupBytes,
      MemorySemaphore responseMemory) {
    this.client = client;
    this.smallLookupBytes = smallLookupBytes;
    keyMemory = new MemorySemaphore(poolBytes, 0);
    smallKeyMemory = new MemorySemaphore(poolBytes, 0);
    longWaitMemory = new MemorySemaphore(poolBytes, 0);
    this.responseMemory = responseMemory;
  }

  /** {@code values} has the text of each key field. */
  void lookUpKey(Request request, String sink, List<@Nullable String> values) throws IOException {
    request.authorizeSink(sink);
    KeyReservation memory = reserveKeyMemory(request, 1);
    SinkTable table = openTable(request, sink, new BatchBody(null, null, null, null), memory);
    sendAnswers(
        request,
        table,
        List.of(LookupText.parseKey(table.getKeySchema(), values)),
        (answers, decimals, output) ->
            LookupText.writeAnswer(answers.getFirst(), decimals, output));
  }

  void lookUpKeys(Request request, String sink) throws IOException {
    request.authorizeSink(sink);
    if (request.getBodyLength() > MAX_BODY_BYTES) {
      throw new IllegalArgumentException(
          "the body of a lookup exceeds " + MAX_BODY_BYTES + " bytes");
    }
    KeyReservation memory =
        reserveKeyMemory(
            request, Math.min(LookupMessages.MAX_KEY_COUNT, 1 + request.countBodyBytes(',')));
    BatchBody body = request.readJson(BatchBody.class);
    JsonNode keys = body.keys;
    if (keys == null || !keys.isArray() || keys.size() > LookupMessages.MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "a lookup needs \"keys\": a list of at most " + LookupMessages.MAX_KEY_COUNT + " keys");
    }
    SinkTable table = openTable(request, sink, body, memory);
    Schema keySchema = table.getKeySchema();
    sendAnswers(
        request,
        table,
        keys.valueStream().map(key -> LookupText.parseKey(keySchema, getTexts(key))).toList(),
        (answers, decimals, output) ->
            LookupText.writeAnswers(answers, findCoveringCursor(answers, table), decimals, output));
  }

  /** Includes the answers that {@link LookupMemory} does not reserve. */
  private KeyReservation reserveKeyMemory(Request request, int keyCount) {
    long byteCount =
        Math.max(Request.CHUNK_BYTES, BYTES_PER_KEY * keyCount)
            + COPIES_PER_BODY_BYTE * request.getBodyLength();
    MemorySemaphore.Reservation small =
        byteCount <= smallLookupBytes ? smallKeyMemory.tryReserveBytes(byteCount) : null;
    MemorySemaphore.Reservation reservation =
        small != null ? small : keyMemory.reserveBytes(byteCount);
    request.addReservation(reservation);
    return new KeyReservation(reservation, byteCount);
  }

  /** Moves {@code memory} to {@link #longWaitMemory}, and returns false if that has no room. */
  private boolean tryAdmitLongWait(Request request, KeyReservation memory) {
    MemorySemaphore.Reservation moved = longWaitMemory.tryReserveBytes(memory.byteCount);
    if (moved != null) {
      request.addReservation(moved);
      memory.reservation.shrinkTo(0);
    }
    return moved != null;
  }

  private void sendAnswers(Request request, SinkTable table, List<?> keys, AnswerWriter writer)
      throws IOException {
    DecimalNotation decimals = DecimalNotation.parse(request.getParameter("decimals"));
    LookupMemory memory =
        new LookupMemory(
            responseMemory, Math.max(Request.CHUNK_BYTES, BYTES_PER_KEY / 2 * keys.size()));
    byte[] text =
        memory.createText(
            output ->
                writer.writeAnswers(
                    awaitResult(request, table.lookUpKeys(keys, memory::reserveRecords)),
                    decimals,
                    output),
            request::addReservation);
    request.checkCredential();
    request.sendBytes(200, "application/json", text);
  }

  /** Prefers the cursor that all {@code answers} share, from which a consumer skips no record. */
  private static @Nullable Cursor findCoveringCursor(List<LookupAnswer> answers, SinkTable table) {
    Cursor first = answers.isEmpty() ? null : answers.getFirst().getCursor();
    return first != null && answers.stream().map(LookupAnswer::getCursor).allMatch(first::equals)
        ? first
        : table.getLatestCursor();
  }

  private static List<@Nullable String> getTexts(JsonNode key) {
    List<@Nullable String> texts = new ArrayList<>();
    for (JsonNode value : key.isArray() ? key : List.of(key)) {
      if (!value.isValueNode()) {
        throw new ConsumerException(
            ConsumerException.Code.INVALID_KEY,
            "a key must be a value or a list of values, but is "
                + ValueText.abbreviateText(key.toString()));
      }
      texts.add(value.isNull() ? null : value.asText());
    }
    return texts;
  }

  /**
   * Returns the table of {@code sink}, with the requirements of {@code body} and the parameters.
   * Each whole second of the wait for memory counts towards {@code wait_ms}.
   */
  private SinkTable openTable(Request request, String sink, BatchBody body, KeyReservation memory) {
    long waitMillis =
        body.waitMs != null
            ? body.waitMs
            : request.getNumber("wait_ms", DEFAULT_WAIT_MILLIS, MAX_WAIT_MILLIS);
    if (waitMillis < 0 || waitMillis > MAX_WAIT_MILLIS) {
      throw new IllegalArgumentException(
          "wait_ms must be a number from 0 to " + MAX_WAIT_MILLIS + ", but is " + waitMillis);
    }
    long queuedMillis = 1000 * request.getAge().toSeconds();
    long remainingMillis = Math.max(0, waitMillis - queuedMillis);
    if (remainingMillis > DEFAULT_WAIT_MILLIS && !tryAdmitLongWait(request, memory)) {
      remainingMillis = Math.max(0, DEFAULT_WAIT_MILLIS - queuedMillis);
    }
    String cursor = body.cursor != null ? body.cursor : request.getParameter("cursor");
    String time =
        body.completeBefore != null ? body.completeBefore : request.getParameter("complete_before");
    SinkTable table = tables.get(sink);
    if (table == null) {
      table = awaitResult(request, client.openTable(sink, OPEN_TIMEOUT));
      tables.put(sink, table);
    }
    return table
        .withWait(Duration.ofMillis(remainingMillis))
        .withCursor(cursor == null ? null : Cursor.parse(cursor))
        .withCompleteBefore(LookupText.parseTime(time));
  }

  private static <T> T awaitResult(Request request, CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException failure) {
      if (!LookupMemory.isShortage(failure)
          && HttpFailure.fromException(failure).getStatus() == 503) {
        request.setHeader("Retry-After", "1");
      }
      throw failure;
    }
  }
}
