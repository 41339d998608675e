package io.sealflow.testkit.bench;

import io.sealflow.client.Cursor;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkTable;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.workload.CardEvent;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Offers lookups in an open loop, times each from when it was due, and checks every answer. */
final class LookupLoad implements AutoCloseable {
  private static final int HTTP_CONNECTION_COUNT = 64;
  private static final Duration CHECK_PERIOD = Duration.ofMillis(20);

  /** The answers of one call, and the cursor of the last one that had arrived before it. */
  private record Result(
      List<Long> merchants,
      List<? extends AnswerChecker.Answer> answers,
      @Nullable Cursor earlierCursor) {}

  private record JavaAnswer(LookupAnswer answer) implements AnswerChecker.Answer {
    @Override
    public String formatRecord() throws IOException {
      Batch row = answer.getExactRow();
      return row == null ? "null" : AnswerChecker.formatRow(answer.getSchema(), row, 0);
    }

    @Override
    public @Nullable Instant getCompleteBefore() {
      return answer.getCompleteBefore();
    }

    @Override
    public Cursor getCursor() {
      return answer.getCursor();
    }
  }

  private final LookupPlan plan;
  private final BenchCluster cluster;
  private final Workload workload;
  private final SealflowClient client;
  private final SinkTable table;
  private final AnswerChecker checker;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> senders = new ArrayList<>();
  private final Queue<Result> results = new ConcurrentLinkedQueue<>();
  private final AtomicLong nextCall = new AtomicLong();
  private final AtomicLong openCallCount = new AtomicLong();
  private final Histogram latencies = Measurements.createHistogram();
  private final NavigableMap<Long, Long> maxMicrosBySecond = new TreeMap<>();
  private Future<?> checks = CompletableFuture.completedFuture(null);
  private volatile @Nullable Cursor lastCursor;
  private long answeredKeyCount;
  private long failedKeyCount;

  /** Connects, and waits until the table answers. The load must not have started. */
  LookupLoad(LookupPlan plan, BenchCluster cluster, Workload workload) {
    this.plan = plan;
    this.cluster = cluster;
    this.workload = workload;
    client = cluster.connect();
    table = client.openTable(plan.sink()).join();
    table
        .withWait(Duration.ofMinutes(1))
        .lookUpKeys(LongStream.range(0, 1000).boxed().toList())
        .join();
    checker = new AnswerChecker(client, workload, plan.sink());
  }

  void startSending(LoadClock clock) {
    if (plan.usesHttp()) {
      SSLContext tls = cluster.credential().createJdkContext();
      Map<String, Cursor> cursors = new ConcurrentHashMap<>();
      for (int index = 0; index < HTTP_CONNECTION_COUNT; index++) {
        senders.add(executor.submit(() -> sendRequests(clock, tls, cursors), null));
      }
    } else {
      senders.add(executor.submit(() -> sendCalls(clock), null));
    }
    checks =
        executor.submit(
            () -> {
              checkResults();
              return null;
            });
  }

  /**
   * Called once the pipeline is drained. Waits for the answers, adds violations to {@code history},
   * and returns the values to report.
   */
  Map<String, Object> finishRun(Consumer<HistoryRecord> history)
      throws InterruptedException, ExecutionException {
    checks.get();
    for (Future<?> sender : senders) {
      sender.get();
    }
    checker
        .finishChecks(client)
        .forEach(
            violation ->
                history.accept(new HistoryRecord.Probe("a lookup", "a correct answer", violation)));
    return summarizeRun();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    checker.close();
    client.close();
  }

  private void sendCalls(LoadClock clock) {
    CardEvent scratch = new CardEvent();
    for (long index; (index = awaitNextCall(clock)) >= 0; ) {
      long dueNanos = plan.getCallNanos(index);
      List<Long> merchants = drawMerchants(index, scratch);
      Cursor earlierCursor = lastCursor;
      openCallCount.incrementAndGet();
      var _ =
          table
              .lookUpKeys(merchants)
              .whenComplete(
                  (answers, _) -> {
                    recordCall(dueNanos, clock.getNanos(), answers != null);
                    if (answers != null) {
                      addResult(
                          new Result(
                              merchants,
                              answers.stream().map(JavaAnswer::new).toList(),
                              earlierCursor));
                    }
                    openCallCount.decrementAndGet();
                  });
    }
  }

  private void sendRequests(LoadClock clock, SSLContext tls, Map<String, Cursor> cursors) {
    NodeSpec gateway =
        cluster.file().nodes().stream()
            .filter(node -> node.roles().contains(NodeRole.GATEWAY))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("the cluster has no gateway"));
    CardEvent scratch = new CardEvent();
    try (HttpLookups connection = new HttpLookups(tls, gateway, plan.sink(), cursors)) {
      for (long index; (index = awaitNextCall(clock)) >= 0; ) {
        List<Long> merchants = drawMerchants(index, scratch);
        Cursor earlierCursor = lastCursor;
        AnswerChecker.Answer answer = connection.lookUpKey(merchants.getFirst());
        recordCall(plan.getCallNanos(index), clock.getNanos(), answer != null);
        if (answer != null) {
          addResult(new Result(merchants, List.of(answer), earlierCursor));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the index of the next call once it is due, or -1 at the end of the load. */
  private long awaitNextCall(LoadClock clock) {
    long index = nextCall.getAndIncrement();
    long dueNanos = plan.getCallNanos(index);
    if (dueNanos >= workload.getSettings().getEndNanos() || executor.isShutdown()) {
      return -1;
    }
    for (long remainingNanos; (remainingNanos = dueNanos - clock.getNanos()) > 0; ) {
      LockSupport.parkNanos(remainingNanos);
    }
    return index;
  }

  private List<Long> drawMerchants(long callIndex, CardEvent scratch) {
    List<Long> merchants = new ArrayList<>(plan.batchSize());
    for (int index = 0; index < plan.batchSize(); index++) {
      merchants.add(
          (long)
              workload
                  .getCardEvents()
                  .getMerchantId(callIndex * plan.batchSize() + index, scratch));
    }
    return merchants;
  }

  private void addResult(Result result) {
    lastCursor = result.answers.getFirst().getCursor();
    results.add(result);
  }

  private synchronized void recordCall(long dueNanos, long nanos, boolean isAnswered) {
    WorkloadSettings settings = workload.getSettings();
    if (dueNanos >= settings.getWarmUpNanos()) {
      long micros = TimeUnit.NANOSECONDS.toMicros(nanos - dueNanos);
      latencies.recordValue(micros);
      maxMicrosBySecond.merge(TimeUnit.NANOSECONDS.toSeconds(dueNanos), micros, Math::max);
      failedKeyCount += isAnswered ? 0 : plan.batchSize();
      answeredKeyCount += isAnswered && nanos < settings.getEndNanos() ? plan.batchSize() : 0;
    }
  }

  private void checkResults() throws IOException, InterruptedException {
    for (boolean isLast = false; !isLast; ) {
      Thread.sleep(CHECK_PERIOD);
      isLast = senders.stream().allMatch(Future::isDone) && openCallCount.get() == 0;
      for (Result result; (result = results.poll()) != null; ) {
        for (int index = 0; index < result.merchants.size(); index++) {
          checker.checkAnswer(
              result.merchants.get(index), result.answers.get(index), result.earlierCursor);
        }
      }
    }
  }

  private synchronized Map<String, Object> summarizeRun() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("offered_lookups_per_second", plan.rate());
    values.put(
        "lookups_per_second",
        Math.round(answeredKeyCount * 1e3 / workload.getSettings().durationMillis()));
    values.put("failed_lookups", failedKeyCount);
    values.put("lookup_p50_ms", convertToMillis(latencies.getValueAtPercentile(50)));
    values.put("lookup_p99_ms", convertToMillis(latencies.getValueAtPercentile(99)));
    values.put("lookup_p999_ms", convertToMillis(latencies.getValueAtPercentile(99.9)));
    values.put(
        "longest_lookup_ms_by_second",
        maxMicrosBySecond.values().stream().map(LookupLoad::convertToMillis).toList());
    return values;
  }

  private static double convertToMillis(long micros) {
    return Math.round(micros / 10.0) / 100.0;
  }
}
