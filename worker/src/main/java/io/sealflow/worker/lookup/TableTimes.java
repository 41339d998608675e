package io.sealflow.worker.lookup;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.lookup.TableCodec;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkOrder;
import java.util.Objects;

/**
 * Converts the time of a record of an earlier pipeline version to the active version's time field.
 * Otherwise an event time of 09:00 would follow every record whose time is now that day's start.
 */
final class TableTimes {
  private final TableLayout layout;

  /** The rows of this version and of all later ones have the active time. */
  private final int firstEqualVersion;

  TableTimes(TableLayout layout) {
    this.layout = layout;
    firstEqualVersion = findFirstEqualVersion(layout);
  }

  /** A plan of release 0.4.0 has no {@link Sink#order}. Its replicas compare the stored times. */
  private static int findFirstEqualVersion(TableLayout layout) {
    SinkOrder active = layout.sink().order();
    if (active == null || !layout.key().selectsByTime()) {
      return 0;
    }
    for (PipelineVersion version : layout.versions().versions().reversed()) {
      Sink sink = version.findSink(layout.sink().name());
      SinkOrder order = sink == null ? null : sink.order();
      if (order == null
          || !Objects.equals(order.timeField(), active.timeField())
          || !order.timeWindow().equals(active.timeWindow())
          || getTimeType(requireNonNull(sink)) != getTimeType(layout.sink())) {
        return version.number() + 1;
      }
    }
    return 0;
  }

  private static FieldType getTimeType(Sink sink) {
    String field = requireNonNull(requireNonNull(sink.order()).timeField());
    return sink.schema().getField(sink.schema().requireIndex(field)).type();
  }

  TableRow convertTime(TableRow row) {
    int version = TableCodec.getVersion(row.record());
    if (version >= firstEqualVersion) {
      return row;
    }
    Sink active = layout.sink();
    Sink earlier = requireNonNull(layout.versions().getVersion(version).findSink(active.name()));
    String activeField = requireNonNull(layout.key().timeField());
    String field = earlier.findComparableTime(activeField);
    Column times =
        field == null
            ? Column.ofNulls(FieldType.TIMESTAMP, 1)
            : TableCodec.decodeRecord(earlier.schema(), row.record())
                .getColumn(earlier.schema().requireIndex(field));
    if (times.isNull(0)) {
      return new TableRow(row.record(), Long.MIN_VALUE, 0, row.entries());
    }
    TimeMapping window = requireNonNull(active.order()).timeWindow();
    SinkOrder order = earlier.order();
    long millis = times.getMillis(0);
    long eventMillis;
    if (activeField.equals(field)) {
      eventMillis = window.findFirstTimeAbove(millis) - 1;
    } else {
      eventMillis =
          order == null
              ? millis
              : order.timeWindow().findFirstTimeAbove(Math.max(millis, Long.MIN_VALUE + 1) - 1);
    }
    boolean hasMicros =
        getTimeType(active) == FieldType.TIMESTAMP_MICROS
            && window.getWindowSizes().findAny().isEmpty();
    return new TableRow(
        row.record(),
        window.apply(eventMillis),
        hasMicros ? TableCodec.getMicrosOfMilli(times, 0) : 0,
        row.entries());
  }
}
