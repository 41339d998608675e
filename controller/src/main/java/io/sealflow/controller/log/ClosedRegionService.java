package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.ClosedRegionRequests.FetchClosedRegion;
import io.sealflow.protocol.log.ClosedRegionRequests.FilterMarks;
import io.sealflow.protocol.log.ClosedRegionRequests.UnclosedMarks;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.wire.Principal;

/** Answers {@link FetchClosedRegion} and {@link FilterMarks}. */
final class ClosedRegionService {
  private final ClusterMetadata metadata;

  ClosedRegionService(LeaderContext context) {
    metadata = context.getMetadata();
    context.setCallHandler(
        FetchClosedRegion.class,
        (request, call) ->
            call.reply(
                getClosure(request.log(), request.minStep(), call.getPrincipal())
                    .region()
                    .getPage(request.first(), SealLimits.PAGE_BYTES)));
    context.setCallHandler(
        FilterMarks.class,
        (request, call) ->
            call.reply(
                new UnclosedMarks(
                    request
                        .marks()
                        .omitKnown(getClosure(request.log(), 0, call.getPrincipal()).region()))));
  }

  private SourceClosure getClosure(LogId log, long minStep, Principal principal) {
    if (metadata.getLastStep() < minStep) {
      throw new ControlException(ControlException.Code.UNAVAILABLE, "this leader is outdated");
    }
    if (log.group().kind() != LogGroup.Kind.SOURCE
        || !LogAccess.canWrite(principal, log, metadata)) {
      throw new ControlException(
          ControlException.Code.PERMISSION_DENIED,
          principal + " is not the producer of log " + log);
    }
    return metadata.getClosure(log.group().index());
  }
}
