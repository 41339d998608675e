package io.sealflow.client;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The logs of a sink, in the order of a cursor's slots.
 *
 * @param id distinguishes the cursors of this sink from those of other sinks and clusters
 */
record SinkLogs(Sink sink, long id, List<LogId> logs) {
  static SinkLogs resolve(Topology topology, String clusterId, String name) {
    List<String> names = topology.sinks().stream().map(Sink::name).toList();
    if (!names.contains(name)) {
      throw new ConsumerException(
          ConsumerException.Code.UNKNOWN_SINK,
          "the pipeline has no sink '" + name + "'; its sinks are " + String.join(", ", names));
    }
    Sink sink = topology.sinks().get(names.indexOf(name));
    List<LogId> logs = new ArrayList<>();
    for (int output : sink.outputs()) {
      int shardCount = topology.stages().get(topology.outputs().get(output).stage()).shardCount();
      for (int shard = 0; shard < shardCount; shard++) {
        logs.add(new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(shard));
      }
    }
    UUID id = UUID.nameUUIDFromBytes((clusterId + "/" + name).getBytes(StandardCharsets.UTF_8));
    return new SinkLogs(sink, id.getLeastSignificantBits(), logs);
  }

  Cursor createCursor(ToLongFunction<LogId> getOffset) {
    return new Cursor(id, logs.stream().mapToLong(getOffset).toArray(), new int[logs.size()]);
  }

  /** Returns the positions from which {@code cursor} needs the logs. */
  List<LogPosition> getPositions(Cursor cursor) {
    checkCursor(cursor);
    return IntStream.range(0, logs.size())
        .mapToObj(slot -> new LogPosition(logs.get(slot), cursor.getOffset(slot)))
        .toList();
  }

  void checkCursor(Cursor cursor) {
    if (cursor.getSinkId() != id || cursor.getLogCount() != logs.size()) {
      throw new ConsumerException(
          ConsumerException.Code.INVALID_CURSOR,
          "the cursor " + cursor + " is not from the sink '" + sink.name() + "' of this cluster");
    }
  }
}
