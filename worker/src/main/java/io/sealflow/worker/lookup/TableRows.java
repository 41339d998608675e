package io.sealflow.worker.lookup;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.lookup.TableCodec;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last record of each key of one shard of a table. */
final class TableRows {
  /** The record of a key without a row. */
  static final byte[] ABSENT = {};

  private static final int SWEPT_ROWS_PER_SLICE = 2048;

  /** Ends a read of the store. */
  private static final class ByteLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final TableLayout layout;
  private final ShardRange keys;
  private final SortedStore store;
  private final TableTimes tableTimes;
  private final RecordCache cache;
  private final WireWriter buffer = new WireWriter();
  private long missCount;

  TableRows(TableLayout layout, ShardRange keys, SortedStore store, RecordCache cache) {
    this.cache = cache;
    this.layout = layout;
    this.keys = keys;
    this.store = store;
    tableTimes = new TableTimes(layout);
  }

  /**
   * Applies this shard's keys among {@code rows}, the contents of {@code entry} in {@code version}.
   */
  void applyEntry(int version, LogPosition entry, Batch rows) {
    Schema schema = layout.getSchema(version);
    List<Column> keyColumns =
        layout.key().fields().stream().map(schema::requireIndex).map(rows::getColumn).toList();
    Column times = findTimes(schema, rows);
    Map<ByteBuffer, TableRow> lastRows = new LinkedHashMap<>();
    List<LogPosition> entries = List.of(entry);
    for (int row = 0; row < rows.rowCount(); row++) {
      byte[] key = TableCodec.encodeKey(keyColumns, row, buffer);
      if (keys.contains(TableCodec.getHash(key))) {
        boolean hasTime = !times.isNull(row);
        lastRows.merge(
            ByteBuffer.wrap(key),
            new TableRow(
                TableCodec.encodeRecord(version, rows, row, buffer),
                hasTime ? times.getMillis(row) : Long.MIN_VALUE,
                hasTime ? TableCodec.getMicrosOfMilli(times, row) : 0,
                entries),
            this::selectLast);
      }
    }
    storeRows(
        lastRows.keySet().stream().map(ByteBuffer::array).toList(),
        new ArrayList<>(lastRows.values()),
        entry,
        layout.versions().getVersion(version).outputs().start());
  }

  /** Returns nulls without a sealed time, or if an earlier version of the sink lacks its field. */
  private Column findTimes(Schema schema, Batch rows) {
    String timeField = layout.key().timeField();
    int index = timeField == null ? -1 : schema.indexOf(timeField);
    return index >= 0 && schema.getField(index).type().isTimestamp()
        ? rows.getColumn(index)
        : Column.ofNulls(FieldType.TIMESTAMP, rows.rowCount());
  }

  private void storeRows(
      List<byte[]> newKeys, List<TableRow> newRows, LogPosition entry, int firstOutput) {
    if (layout.key().selectsByTime()) {
      store.readValues(
          newKeys,
          (value, index) -> {
            TableRow stored = TableRow.decodeRow(value);
            newRows.set(
                index,
                selectLast(stored, newRows.get(index))
                    .withEntries(stored.entries(), entry, firstOutput));
          });
    }
    for (int index = 0; index < newKeys.size(); index++) {
      cache.removeKey(newKeys.get(index));
      store.putValue(
          newKeys.get(index), newRows.get(index).encodeRow(buffer), SortedStore.NO_EXPIRY);
    }
  }

  /** Versions are applied in order, so the later one wins a tie between different schemas. */
  private TableRow selectLast(TableRow earlier, TableRow later) {
    int order =
        layout.key().selectsByTime()
            ? TableRow.BY_TIME.compare(
                tableTimes.convertTime(earlier), tableTimes.convertTime(later))
            : -1;
    if (order == 0 && !hasLogOrder(later)) {
      Schema schema = layout.getSchema(TableCodec.getVersion(later.record()));
      order =
          hasEqualFields(schema, layout.getSchema(TableCodec.getVersion(earlier.record())))
              ? TableCodec.compareRecords(schema, earlier.record(), later.record())
              : -1;
    }
    return order > 0 ? earlier : later;
  }

  /** Returns whether one log holds each key, now and in the version of {@code row}. */
  private boolean hasLogOrder(TableRow row) {
    List<String> fields = layout.key().fields();
    return layout.sink().holdsKey(fields)
        && layout.getSink(TableCodec.getVersion(row.record())).holdsKey(fields);
  }

  private static boolean hasEqualFields(Schema first, Schema second) {
    return first.equals(second) || describeFields(first).equals(describeFields(second));
  }

  private static List<Field> describeFields(Schema schema) {
    return schema.fields().stream().map(field -> Field.of(field.name(), field.type())).toList();
  }

  /**
   * Returns the record of each of {@code requestedKeys}, or {@link #ABSENT}. The cache must have
   * been cleared since {@code expiry} last changed. Returns null as soon as the stored values
   * exceed {@code maxBytes}.
   */
  @Nullable List<byte[]> readRecords(
      List<byte[]> requestedKeys, Map<LogId, Long> expiry, long maxBytes) {
    List<byte[]> records = new ArrayList<>(requestedKeys.size());
    List<byte[]> missedKeys = new ArrayList<>();
    int[] missedIndexes = new int[requestedKeys.size()];
    for (byte[] key : requestedKeys) {
      byte[] record = cache.findRecord(key);
      if (record == null) {
        missedIndexes[missedKeys.size()] = records.size();
        missedKeys.add(key);
      }
      records.add(record == null ? ABSENT : record);
    }
    if (!missedKeys.isEmpty()) {
      long[] byteCount = {0};
      try {
        store.readValues(
            missedKeys,
            (value, index) -> {
              byteCount[0] += value.length;
              if (byteCount[0] > maxBytes) {
                throw new ByteLimitException();
              }
              TableRow row = TableRow.decodeRow(value);
              records.set(missedIndexes[index], row.isExpired(expiry) ? ABSENT : row.record());
            });
      } catch (ByteLimitException _) {
        return null;
      }
    }
    for (int index = 0; index < missedKeys.size(); index++) {
      cache.putRecord(missedKeys.get(index), records.get(missedIndexes[index]));
    }
    missCount += missedKeys.size();
    return records;
  }

  /** Returns the number of requested keys that the cache did not have. */
  long getMissCount() {
    return missCount;
  }

  StoreCursor beginSweep() {
    return store.scanRange(new byte[0], null);
  }

  /** Deletes some expired rows after {@code cursor}. Returns false at the end of the table. */
  boolean continueSweep(StoreCursor cursor, Map<LogId, Long> expiry, TableSeals seals) {
    List<byte[]> expiredKeys = new ArrayList<>();
    boolean hasRows = true;
    for (int count = 0; count < SWEPT_ROWS_PER_SLICE && (hasRows = cursor.moveNext()); count++) {
      TableRow row = TableRow.decodeRow(cursor.getValue());
      // Until its time is complete, the row decides whether a late record is the last one.
      if (row.isExpired(expiry)
          && (!layout.key().selectsByTime()
              || tableTimes.convertTime(row).timeMillis()
                  < seals.getCompleteBefore(List.of(cursor.getKey()))[0])) {
        expiredKeys.add(cursor.getKey());
      }
    }
    expiredKeys.forEach(store::deleteKey);
    return hasRows;
  }
}
