package io.sealflow.client;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether a cursor from before a restore lies within the restore point. */
final class RestoredCursors {
  private RestoredCursors() {}

  /**
   * Checks the cursor of a consumer or a lookup. Throws INVALID_CURSOR if it is of another sink, or
   * has passed a record that a restore has lost.
   *
   * @return null if {@code metadata} has no restore since the cursor, and otherwise the cursor
   *     within the logs that each restore has kept, in the latest history
   */
  static @Nullable Cursor validateCursor(ClusterMetadata metadata, SinkLogs sink, Cursor cursor) {
    if (cursor.getSinkId() != sink.id()) {
      throw sink.createForeignCursorError(cursor);
    }
    List<ArchiveRestore> restores = ArchiveRestore.listSince(metadata, cursor.getHistory());
    if (restores.isEmpty()) {
      return null;
    }
    Cursor restored = cursor;
    for (ArchiveRestore restore : restores) {
      restored = limitCursor(restore, sink, restored);
    }
    Cursor offered = restored.withHistory(HistoryPosition.getLatest(metadata));
    if (!hasPassedRecords(cursor, restored)) {
      return offered;
    }
    throw new ConsumerException(
        ConsumerException.Code.INVALID_CURSOR,
        ("the cursor %s of the sink '%s' is beyond the restore point of %s, from which the cluster"
                + " was restored. Continue from the cursor %s; records after it may repeat")
            .formatted(
                cursor, sink.name(), Instant.ofEpochMilli(restores.get(0).pointMillis()), offered),
        offered);
  }

  private static Cursor limitCursor(ArchiveRestore restore, SinkLogs sink, Cursor cursor) {
    int version = Math.min(cursor.getPipelineVersion(), restore.pipelineVersion());
    List<LogId> logs = sink.inVersion(sink.versions(), version).logs();
    Map<LogId, Long> ends = restore.getEndOffsets();
    List<LogCursor> positions = new ArrayList<>();
    for (int slot = 0; slot < logs.size(); slot++) {
      long endOffset = ends.getOrDefault(logs.get(slot), 0L);
      LogCursor position = cursor.getLog(slot);
      if (version < cursor.getPipelineVersion() || getRecordEnd(position) > endOffset) {
        positions.add(LogCursor.atOffset(endOffset));
      } else {
        positions.add(position.skipMarkers(Math.min(0, endOffset - position.offset())));
      }
    }
    return new Cursor(sink.id(), cursor.getHistory(), version, positions);
  }

  /** Entries without rows may be lost, so that a sink without new records keeps its cursors. */
  private static boolean hasPassedRecords(Cursor cursor, Cursor restored) {
    return cursor.getPipelineVersion() != restored.getPipelineVersion()
        || IntStream.range(0, cursor.getLogCount())
            .anyMatch(
                slot -> getRecordEnd(cursor.getLog(slot)) > restored.getLog(slot).getSuffixEnd());
  }

  /** Returns an offset from which the entries before {@code position} have no rows. */
  private static long getRecordEnd(LogCursor position) {
    return position.getSuffixStart() + (position.suffixChecksum() == 0 ? 0 : 1);
  }
}
