package io.sealflow.client;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.lookup.TablePosition;
import io.sealflow.protocol.topology.Sink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A position of a table, which the answers of one reply share. Its cursor is built on demand. */
final class AnswerPosition {
  private final TableLayout layout;
  private final SinkLogs logs;
  private final TablePosition position;
  private volatile @Nullable Cursor cursor;

  /** {@code position} is in the version of {@code layout} and {@code logs}. */
  AnswerPosition(TableLayout layout, SinkLogs logs, TablePosition position) {
    this.layout = layout;
    this.logs = logs;
    this.position = position;
  }

  /** Returns the position after the records before {@code cursor}, which is in {@code logs}. */
  static TablePosition toPosition(Cursor cursor, SinkLogs logs) {
    Sink sink = logs.version().findSink(logs.name());
    List<Integer> outputs = sink == null ? List.of() : sink.outputs();
    List<long[]> offsets = new ArrayList<>(Collections.nCopies(outputs.size(), new long[0]));
    for (int slot = cursor.getLogCount() - 1; slot >= 0; slot--) {
      LogId log = logs.logs().get(slot);
      int output = outputs.indexOf(log.group().index());
      if (offsets.get(output).length <= log.index()) {
        offsets.set(output, Arrays.copyOf(offsets.get(output), log.index() + 1));
      }
      offsets.get(output)[log.index()] = cursor.getLog(slot).getSuffixEnd();
    }
    return new TablePosition(cursor.getHistory(), cursor.getPipelineVersion(), offsets);
  }

  TableLayout getLayout() {
    return layout;
  }

  TablePosition getPosition() {
    return position;
  }

  Cursor getCursor() {
    Cursor result = cursor;
    if (result == null) {
      List<Integer> outputs = layout.sink().outputs();
      result =
          logs.createCursor(
              position.history(),
              log -> position.getOffset(outputs.indexOf(log.group().index()), log.index()));
      cursor = result;
    }
    return result;
  }
}
