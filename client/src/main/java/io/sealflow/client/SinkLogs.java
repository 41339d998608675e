package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.LegacyCursorAcceptance;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.topology.Sink;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The logs of a sink in one pipeline version, in the order of a cursor's slots.
 *
 * @param id distinguishes the cursors of this sink from those of other sinks and clusters
 */
record SinkLogs(
    String name, long id, PipelineVersions versions, PipelineVersion version, List<LogId> logs) {
  /** Returns the logs of the active version. */
  static SinkLogs resolve(PipelineVersions versions, String clusterId, String name) {
    if (versions.topology().sinks().stream().noneMatch(sink -> sink.name().equals(name))) {
      List<String> names = versions.getActive().sinks().stream().map(Sink::name).toList();
      throw new ConsumerException(
          ConsumerException.Code.UNKNOWN_SINK,
          "the pipeline has no sink '" + name + "'; its sinks are " + String.join(", ", names));
    }
    UUID id = UUID.nameUUIDFromBytes((clusterId + "/" + name).getBytes(StandardCharsets.UTF_8));
    PipelineVersion active = versions.getActive();
    return new SinkLogs(
        name, id.getLeastSignificantBits(), versions, active, versions.getSinkLogs(active, name));
  }

  /** Returns the logs of the same sink in the version {@code number} of {@code allVersions}. */
  SinkLogs inVersion(PipelineVersions allVersions, int number) {
    PipelineVersion other = allVersions.getVersion(number);
    return new SinkLogs(name, id, allVersions, other, allVersions.getSinkLogs(other, name));
  }

  /** Returns the schema in this version, or the latest one if this version lacks the sink. */
  Schema getSchema() {
    return Stream.concat(version.sinks().stream(), versions.topology().sinks().stream())
        .filter(sink -> sink.name().equals(name))
        .findFirst()
        .orElseThrow()
        .schema();
  }

  /** Returns a cursor in this version. */
  Cursor createCursor(HistoryPosition history, ToLongFunction<LogId> getOffset) {
    List<LogCursor> positions =
        logs.stream().map(log -> LogCursor.atOffset(getOffset.applyAsLong(log))).toList();
    return new Cursor(id, history, version.number(), positions);
  }

  /** Returns a cursor in the last version in which {@code getOffset} is not 0, or in the first. */
  Cursor createCursorInAnyVersion(HistoryPosition history, ToLongFunction<LogId> getOffset) {
    SinkLogs candidate = inVersion(versions, versions.getActive().number());
    while (candidate.version.number() > 1
        && candidate.logs.stream().mapToLong(getOffset).allMatch(offset -> offset == 0)) {
      candidate = inVersion(versions, candidate.version.number() - 1);
    }
    return candidate.createCursor(history, getOffset);
  }

  /** Returns the logs of the version of {@code cursor}, or throws INVALID_CURSOR. */
  SinkLogs getLogsOf(Cursor cursor) {
    if (cursor.getSinkId() == id && cursor.getPipelineVersion() <= versions.getActive().number()) {
      SinkLogs result = inVersion(versions, cursor.getPipelineVersion());
      if (result.logs.size() >= cursor.getLogCount()) {
        return result;
      }
    }
    throw createForeignCursorError(cursor);
  }

  /** Returns the positions from which {@code cursor} needs the logs up to its version. */
  List<LogPosition> getPositions(Cursor cursor) {
    List<LogId> cursorLogs = getLogsOf(cursor).logs;
    List<LogPosition> positions = new ArrayList<>();
    for (PipelineVersion ended : versions.versions().subList(0, cursor.getPipelineVersion() - 1)) {
      Set<LogId> endedLogs = Set.copyOf(versions.getSinkLogs(ended, name));
      ended.outputEnds().stream()
          .filter(end -> endedLogs.contains(end.log()))
          .forEach(end -> positions.add(new LogPosition(end.log(), end.offset())));
    }
    for (int slot = 0; slot < cursorLogs.size(); slot++) {
      positions.add(new LogPosition(cursorLogs.get(slot), cursor.getLog(slot).offset()));
    }
    return positions;
  }

  /** Returns whether {@code cursor}, which is in this version, lies at or after {@code end}. */
  boolean hasReached(Cursor cursor, LogPosition end) {
    int slot = logs.indexOf(end.log());
    LogGroup group = end.log().group();
    return slot >= 0
        ? cursor.getLog(slot).offset() >= end.offset()
        : group.kind() != LogGroup.Kind.OUTPUT
            || (group.index() < version.outputs().end() && !isUnreadChild(end));
  }

  /** Returns whether {@code end} is in a log of this sink that a later resharding has added. */
  private boolean isUnreadChild(LogPosition end) {
    return end.offset() > 0 && logs.contains(end.log().group().getLog(0));
  }

  ConsumerException createForeignCursorError(Cursor cursor) {
    return new ConsumerException(
        ConsumerException.Code.INVALID_CURSOR,
        "the cursor " + cursor + " is not from the sink '" + name + "' of this cluster");
  }

  ConsumerException createLostHistoryError(Cursor cursor) {
    if (cursor.getHistory().equals(HistoryPosition.UNKNOWN)) {
      return new ConsumerException(
          ConsumerException.Code.INVALID_CURSOR,
          "the cursor %s of the sink '%s' %s"
              .formatted(cursor, name, LegacyCursorAcceptance.REFUSAL));
    }
    return new ConsumerException(
        ConsumerException.Code.INVALID_CURSOR,
        ("the cursor %s of the sink '%s' is from a history that this cluster does not have, as"
                + " after a restore from older disks; continuing from it could skip records")
            .formatted(cursor, name));
  }

  ConsumerException createExpiryError(Cursor cursor) {
    return new ConsumerException(
        ConsumerException.Code.CURSOR_EXPIRED,
        "the sink '" + name + "' no longer holds the records after " + cursor);
  }
}
