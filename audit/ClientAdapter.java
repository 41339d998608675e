import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.ConsumerException;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Exposes the public Java client as JSON Lines on standard input and output. It makes no decision
 * and no retry, so the history shows what the client API returned.
 */
public final class ClientAdapter {
  private static final ObjectMapper JSON = new ObjectMapper();
  /** The finest precision of the release on the class path. */
  private static final FieldType TIME_TYPE =
      Stream.of(FieldType.values())
          .filter(type -> type.name().equals("TIMESTAMP_MICROS"))
          .findAny()
          .orElse(FieldType.TIMESTAMP);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final int MAX_POLL_ROW_COUNT = 20_000;

  /** A call. {@code handle} names a producer session or a consumer; unused fields are absent. */
  record Request(
      long id,
      String operation,
      long handle,
      String source,
      String producer,
      boolean removable,
      ProducerOptions.AutoSeal autoSeal,
      long latenessMillis,
      int keyCount,
      long firstSequence,
      List<List<Object>> rows,
      IdRange ids,
      long before,
      List<long[]> ranges,
      String sink,
      String cursor,
      String subscription,
      boolean truncate,
      long timeoutSeconds) {}

  /** Stands for rows that are a function of their id, which check_rate.py also implements. */
  record IdRange(long first, long step, int count, long startTimeMillis, long idsPerMilli) {
    List<Object> createRow(long index) {
      long id = first + index * step;
      long hash = id * 2_654_435_761L % 4_294_967_291L;
      long rank = hash % 4096;
      return List.of(
          id, startTimeMillis + id / idsPerMilli, rank * rank * rank >> 26, hash % 1601 - 600);
    }
  }

  record Entry(String log, long offset, List<List<Object>> rows) {}

  private final SealflowClient client;
  private final Map<Long, Producer> producers = new ConcurrentHashMap<>();
  private final Map<Long, SinkConsumer> consumers = new ConcurrentHashMap<>();
  private final Executor executor = Executors.newCachedThreadPool();
  private final PrintStream output =
      new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);

  private ClientAdapter(SealflowClient client) {
    this.client = client;
  }

  /** Takes the cluster file. Ends when standard input does. */
  public static void main(String[] arguments) throws IOException {
    System.setOut(System.err);
    JSON.setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    try {
      var adapter = new ClientAdapter(SealflowClient.connect(Path.of(arguments[0])));
      var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        adapter.handleRequest(JSON.readValue(line, Request.class));
      }
    } catch (RuntimeException exception) {
      exception.printStackTrace();
    }
    Runtime.getRuntime().halt(0);
  }

  private void handleRequest(Request request) {
    CompletableFuture.completedFuture(request)
        .thenCompose(this::startOperation)
        .handle((result, failure) -> failure == null ? result : describeFailure(failure))
        .thenAcceptAsync(
            result -> output.println(JSON.valueToTree(Map.of("id", request.id, "result", result))),
            executor);
  }

  private CompletableFuture<Map<String, ?>> startOperation(Request request) {
    Producer producer = producers.get(request.handle);
    SinkConsumer consumer = consumers.get(request.handle);
    return switch (request.operation) {
      case "open" -> openProducer(request);
      case "send" -> sendRows(producer, request);
      case "seal" -> discardResult(sendSeal(producer, request));
      case "flush" -> discardResult(producer.flush());
      case "ping" -> CompletableFuture.completedFuture(Map.of());
      case "abort" -> discardResult(CompletableFuture.runAsync(producer::abort, Runnable::run));
      case "close_producer" -> discardResult(CompletableFuture.runAsync(producer::close));
      case "remove" ->
          discardResult(client.getAdminClient().removeProducer(request.source, request.producer));
      case "subscribe" -> openConsumer(request);
      case "poll" -> callAsync(() -> pollEntries(consumer, request.truncate));
      case "commit" -> discardResult(consumer.commit(Cursor.parse(request.cursor)));
      case "close" ->
          discardResult(CompletableFuture.runAsync(consumers.remove(request.handle)::close));
      case "drain" ->
          discardResult(
              client.getAdminClient().waitUntilDrained(Duration.ofSeconds(request.timeoutSeconds)));
      default -> throw new IllegalArgumentException("unknown operation " + request.operation);
    };
  }

  private CompletableFuture<Map<String, ?>> openProducer(Request request) {
    ProducerOptions options = ProducerOptions.of(request.source, request.producer);
    if (request.autoSeal != null) {
      options = options.withAutoSeal(request.autoSeal, Duration.ofMillis(request.latenessMillis));
    }
    return client
        .openProducer(request.removable ? options : options.withoutSessionTimeout())
        .thenApply(
            producer -> {
              producers.put(request.handle, producer);
              long[] sealedTimes =
                  LongStream.range(0, request.keyCount)
                      .map(key -> producer.getSealedRegion().getTime(SealKey.of(key)))
                      .toArray();
              return Map.of(
                  "last_saved", producer.getLastSavedSequence(), "sealed_times", sealedTimes);
            });
  }

  private static CompletableFuture<Map<String, ?>> sendRows(Producer producer, Request request) {
    BatchBuilder batch =
        new BatchBuilder(
            producer.getSchema().fields().stream()
                .map(field -> field.type() == FieldType.TIMESTAMP ? TIME_TYPE : field.type())
                .toList());
    if (request.ids == null) {
      request.rows.forEach(row -> batch.addRow(convertTimes(producer.getSchema(), row)));
    } else {
      LongStream.range(0, request.ids.count).mapToObj(request.ids::createRow).forEach(batch::addRow);
    }
    return producer
        .sendBatch(request.firstSequence, batch.build())
        .thenApply(
            result ->
                Map.of(
                    "refusals",
                    result.refusals().stream()
                        .map(refusal -> List.of(refusal.sequence(), refusal.code()))
                        .toList()));
  }

  /** Converts each time that has a fraction of a millisecond to a value of {@link #TIME_TYPE}. */
  private static List<Object> convertTimes(Schema schema, List<Object> row) {
    List<Object> values = new ArrayList<>(row);
    for (int index = 0; index < Math.min(schema.size(), row.size()); index++) {
      if (schema.getField(index).type() == FieldType.TIMESTAMP
          && row.get(index) instanceof Double millis) {
        Instant time = Instant.EPOCH.plus(Math.round(millis * 1000), ChronoUnit.MICROS);
        values.set(index, TIME_TYPE == FieldType.TIMESTAMP ? (Object) time.toEpochMilli() : time);
      }
    }
    return values;
  }

  private static CompletableFuture<Void> sendSeal(Producer producer, Request request) {
    if (request.ranges == null) {
      return request.before == Long.MAX_VALUE ? producer.sealAll() : producer.seal(request.before);
    }
    return producer.seal(
        request.ranges.stream().map(range -> KeyRange.of(range[0], range[1])).toList(),
        request.before);
  }

  private CompletableFuture<Map<String, ?>> openConsumer(Request request) {
    return client
        .openConsumer(
            ConsumerOptions.of(request.sink)
                .withSubscription(request.subscription)
                .withCursor(request.cursor == null ? null : Cursor.parse(request.cursor)))
        .thenApply(
            consumer -> {
              consumers.put(request.handle, consumer);
              return Map.of();
            });
  }

  /** With {@code truncate}, returns half of one batch and the cursor inside that batch. */
  private static Map<String, ?> pollEntries(SinkConsumer consumer, boolean truncate)
      throws InterruptedException {
    List<Entry> entries = new ArrayList<>();
    int totalRowCount = 0;
    SinkBatch batch = consumer.poll(POLL_TIMEOUT);
    while (batch != null) {
      int rowCount = truncate ? (batch.getRowCount() + 1) / 2 : batch.getRowCount();
      entries.add(readEntry(batch, rowCount));
      totalRowCount += rowCount;
      if (truncate || totalRowCount >= MAX_POLL_ROW_COUNT) {
        String cursor = batch.getCursorAfter(rowCount - 1).toString();
        return Map.of("entries", entries, "cursor", cursor, "caught_up", false);
      }
      batch = consumer.poll(Duration.ZERO);
    }
    String cursor = consumer.getCursor().toString();
    return Map.of("entries", entries, "cursor", cursor, "caught_up", consumer.hasCaughtUp());
  }

  private static Object convertToMillis(Object value) {
    return value instanceof Instant time
        ? (Object) (ChronoUnit.MICROS.between(Instant.EPOCH, time) / 1000.0)
        : value;
  }

  /** Uses reflection, because this class is also compiled against earlier releases. */
  private static Batch getExactRows(SinkBatch batch) {
    try {
      return TIME_TYPE == FieldType.TIMESTAMP
          ? batch.getRows()
          : (Batch) SinkBatch.class.getMethod("getExactRows").invoke(batch);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static Entry readEntry(SinkBatch batch, int rowCount) {
    Batch exactRows = getExactRows(batch);
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      rows.add(exactRows.getRow(row).stream().map(ClientAdapter::convertToMillis).toList());
    }
    return new Entry(batch.getEntry().log().toString(), batch.getEntry().offset(), rows);
  }

  private CompletableFuture<Map<String, ?>> callAsync(Callable<Map<String, ?>> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.call();
          } catch (Exception exception) {
            throw new CompletionException(exception);
          }
        },
        executor);
  }

  private static CompletableFuture<Map<String, ?>> discardResult(CompletableFuture<?> future) {
    return future.thenApply(_ -> Map.of());
  }

  private static Map<String, ?> describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    Object code =
        switch (cause) {
          case ProducerException exception -> exception.getCode();
          case ConsumerException exception -> exception.getCode();
          default -> cause.getClass().getSimpleName();
        };
    return Map.of("error", code, "message", String.valueOf(cause.getMessage()));
  }
}
