package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.lookup.LookupMessages;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.lookup.TablePosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One client's lookups in one table. It requires of every answer the latest position that it has
 * seen, which makes its reads monotonic, and sends the calls that arrive together as one request
 * for each shard. It runs on the event loop, apart from the methods that {@link SinkTable} calls.
 */
final class TableSession {
  /** The wait for the metadata of a cursor's pipeline version. */
  private static final Duration METADATA_DELAY = Duration.ofMillis(10);

  /** What the requests for some keys have in common, from the first attempt to the last. */
  record Terms(LookupCall.Requirement requirement, long startNanos) {
    long getDeadlineNanos() {
      return startNanos + requirement.maxWait().toNanos();
    }
  }

  private final SinkTables client;
  private final String sink;
  private final ReplicaPreference preference;
  private final Queue<LookupCall> submittedCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private PipelineVersions versions;
  private SinkLogs logs;
  private volatile @Nullable TableLayout layout;
  private volatile @Nullable AnswerPosition latest;

  TableSession(SinkTables client, String sink) {
    this.client = client;
    this.sink = sink;
    preference = new ReplicaPreference(client.getLoop().getRandom().nextInt(Integer.MAX_VALUE));
    versions = client.getMetadata().getVersions();
    logs = SinkLogs.resolve(versions, client.getClusterId(), sink);
    layout = TableLayout.find(versions, sink);
  }

  String getSink() {
    return sink;
  }

  ReplicaPreference getPreference() {
    return preference;
  }

  TableLayout getLayout() {
    TableLayout current = layout;
    if (current == null) {
      throw new ConsumerException(
          ConsumerException.Code.NO_KEY,
          "the sink '%s' has no table; declare it as {stream: %s, key: [FIELD, ...]}"
              .formatted(sink, sink));
    }
    return current;
  }

  @Nullable Cursor getLatestCursor() {
    AnswerPosition answerPosition = latest;
    return answerPosition == null ? null : answerPosition.getCursor();
  }

  /** Follows a replacement. Returns whether the table's shards may have changed. */
  boolean updateLayout() {
    PipelineVersions current = client.getMetadata().getVersions();
    if (current.equals(versions)) {
      versions = current;
      return false;
    }
    versions = current;
    logs = SinkLogs.resolve(versions, client.getClusterId(), sink);
    layout = TableLayout.find(versions, sink);
    return true;
  }

  void submitCall(LookupCall call) {
    submittedCalls.add(call);
    if (!isDrainScheduled.get() && !isDrainScheduled.getAndSet(true)) {
      client.getLoop().execute(this::drainCalls);
    }
  }

  private void drainCalls() {
    isDrainScheduled.set(false);
    Map<LookupCall.Requirement, List<LookupCall.Item>> groups = new LinkedHashMap<>();
    for (LookupCall call; (call = submittedCalls.poll()) != null; ) {
      try {
        call.addItems(
            groups.computeIfAbsent(
                omitReachedCursor(call.getRequirement()), unused -> new ArrayList<>()));
      } catch (ConsumerException failure) {
        call.getResult().completeExceptionally(failure);
      }
    }
    long nowNanos = client.getLoop().getMonotonicNanos();
    groups.forEach((requirement, items) -> sendItems(items, new Terms(requirement, nowNanos)));
  }

  /** Callers that pass on the cursors of earlier answers can then share a request. */
  private LookupCall.Requirement omitReachedCursor(LookupCall.Requirement requirement) {
    TablePosition position =
        requirement.cursor() == null ? null : findPosition(requirement.cursor());
    return position != null && getPosition().hasReached(position)
        ? new LookupCall.Requirement(null, requirement.completeBefore(), requirement.maxWait())
        : requirement;
  }

  /** Returns null until the metadata has the logs of {@code cursor}. */
  private @Nullable TablePosition findPosition(Cursor requested) {
    ClusterMetadata metadata = client.getMetadata();
    Cursor cursor =
        Objects.requireNonNullElse(
            RestoredCursors.validateCursor(metadata, logs, requested), requested);
    if (cursor.getHistory().hasDiverged(metadata)) {
      throw logs.createLostHistoryError(cursor);
    }
    int version = cursor.getPipelineVersion();
    SinkLogs cursorLogs =
        version < logs.version().number() ? logs.inVersion(versions, version) : logs;
    return version > logs.version().number() || cursor.getLogCount() > cursorLogs.logs().size()
        ? null
        : AnswerPosition.toPosition(cursor, cursorLogs);
  }

  private TablePosition getPosition() {
    AnswerPosition answerPosition = latest;
    return answerPosition == null ? TablePosition.START : answerPosition.getPosition();
  }

  /** Starts the requests for {@code items}, or fails them. */
  void sendItems(List<LookupCall.Item> items, Terms terms) {
    try {
      Cursor cursor = terms.requirement.cursor();
      TablePosition required = cursor == null ? TablePosition.START : findPosition(cursor);
      if (required != null) {
        startRequests(getLayout(), items, terms, getPosition().mergeWith(required));
      } else if (client.getLoop().getMonotonicNanos() < terms.getDeadlineNanos()) {
        client.getLoop().schedule(METADATA_DELAY, () -> sendItems(items, terms));
      } else {
        throw new ConsumerException(
            ConsumerException.Code.UNAVAILABLE,
            "the cursor's pipeline version did not become known");
      }
    } catch (ConsumerException | IllegalArgumentException failure) {
      LookupCall.failItems(items, failure);
    }
  }

  private void startRequests(
      TableLayout table, List<LookupCall.Item> items, Terms terms, TablePosition required) {
    if (table.key().timeField() == null
        && terms.requirement.completeBefore() != LookupMessages.NOT_COMPLETE) {
      throw new IllegalArgumentException(
          "no timed seal covers the sink '%s', so no answer has a complete_before".formatted(sink));
    }
    Map<Integer, List<LookupCall.Item>> itemsByShard = new TreeMap<>();
    Schema validSchema = table.keySchema();
    for (LookupCall.Item item : items) {
      Schema keySchema = item.call().getKeySchema();
      if (item.isFailed()) {
        continue;
      }
      if (keySchema.equals(validSchema) || hasKeyOf(table, keySchema)) {
        validSchema = keySchema;
        itemsByShard
            .computeIfAbsent(table.findShard(item.getKey()), unused -> new ArrayList<>())
            .add(item);
      } else {
        LookupCall.failItems(
            List.of(item),
            new ConsumerException(
                ConsumerException.Code.INVALID_KEY,
                "a replacement has changed the key of the sink '" + sink + "'"));
      }
    }
    itemsByShard.forEach(
        (shard, shardItems) -> {
          for (int from = 0; from < shardItems.size(); from += LookupMessages.MAX_KEY_COUNT) {
            int to = Math.min(shardItems.size(), from + LookupMessages.MAX_KEY_COUNT);
            new ShardLookup(
                    client,
                    this,
                    table.stage(),
                    shard,
                    shardItems.subList(from, to),
                    terms,
                    required)
                .sendDueAttempts();
          }
        });
  }

  private static boolean hasKeyOf(TableLayout table, Schema keySchema) {
    return keySchema.getNames().equals(table.key().fields())
        && table.key().matchesFields(table.keySchema(), keySchema);
  }

  /**
   * Returns false until the metadata has the resharding whose logs a cursor of {@code position}
   * needs.
   */
  boolean knowsLogsOf(TablePosition position) {
    List<Integer> outputs = getLayout().sink().outputs();
    for (int index = 0; index < outputs.size(); index++) {
      int stage = versions.topology().outputs().get(outputs.get(index)).stage();
      if (position.offsets().get(index).length > versions.getShards(stage).getLogCount()) {
        return false;
      }
    }
    return true;
  }

  /** Records the position of a reply in the present layout, and returns it for the answers. */
  AnswerPosition recordPosition(TablePosition position) {
    AnswerPosition previous = latest;
    TablePosition merged = getPosition().mergeWith(position);
    if (previous == null || !previous.getPosition().hasReached(merged)) {
      previous = new AnswerPosition(getLayout(), logs, merged);
      latest = previous;
    }
    return position.hasReached(merged) ? previous : new AnswerPosition(getLayout(), logs, position);
  }
}
