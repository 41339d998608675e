package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.feed.FeedMessages.GetLogLocations;
import io.sealflow.protocol.feed.FeedMessages.LogLocation;
import io.sealflow.protocol.feed.FeedMessages.LogLocations;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.stream.IntStream;

/**
 * Tells readers which replicas hold the ends of logs. A deposed leader may lack later rolls and
 * moves, so a commit precedes each answer.
 */
final class LogLocationService {
  private final ClusterMetadata metadata;
  private final LogLocator locator;

  LogLocationService(LeaderContext context) {
    metadata = context.getMetadata();
    locator = metadata.createLogLocator(null);
    context.setCallHandler(
        GetLogLocations.class,
        (request, call) ->
            context
                .getBatcher()
                .commit(
                    context.getStore().beginTransaction(),
                    0,
                    _ -> call.reply(getLogLocations(request.group()))));
  }

  private LogLocations getLogLocations(LogGroup group) {
    boolean isReadable = group.kind() == LogGroup.Kind.CUTS || metadata.isActiveOutput(group);
    return new LogLocations(
        IntStream.range(0, isReadable ? locator.getLogCount(group) : 0)
            .mapToObj(logIndex -> getLogLocation(group.getLog(logIndex)))
            .toList());
  }

  private LogLocation getLogLocation(LogId log) {
    Segment segment = locator.findLastSegment(log);
    return new LogLocation(
        segment == null ? 0 : segment.number(), locator.getLastReplicaNodes(log));
  }
}
