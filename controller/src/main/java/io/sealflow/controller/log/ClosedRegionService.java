package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.ClosedRegionRequests.FetchClosedRegion;
import io.sealflow.protocol.log.ClosedRegionRequests.FilterMarks;
import io.sealflow.protocol.log.ClosedRegionRequests.UnclosedMarks;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Principal;

/** Answers {@link FetchClosedRegion} and {@link FilterMarks}. */
final class ClosedRegionService {
  private final ClusterMetadata metadata;

  ClosedRegionService(LeaderContext context, ProducerAdmission admission) {
    metadata = context.getMetadata();
    context.setCallHandler(
        FetchClosedRegion.class,
        (request, call) -> call.reply(getPage(request, call.getPrincipal())));
    context.setCallHandler(
        FilterMarks.class,
        (request, call) -> {
          SealMap closed = getClosure(request.log(), 0, call.getPrincipal()).region();
          SealMap unclosed =
              metadata.getMarkArchive(request.log()).omitStoredMarks(request.marks(), closed);
          admission.recordUnclosedBytes(request.log(), unclosed.getEncodedBytes());
          call.reply(new UnclosedMarks(unclosed));
        });
  }

  /** Merges one page of each region. The next page starts where the shorter one ends. */
  private SealMap.Page getPage(FetchClosedRegion request, Principal principal) {
    SealMap.Page closed =
        getClosure(request.log(), request.minVersion(), principal)
            .region()
            .getPage(request.first(), SealLimits.PAGE_BYTES);
    SealMap.Page archived =
        metadata
            .getMarkArchive(request.log())
            .getRegion()
            .getPage(request.first(), SealLimits.PAGE_BYTES);
    SealKey next = closed.next();
    if (next == null || (archived.next() != null && archived.next().compareTo(next) < 0)) {
      next = archived.next();
    }
    return new SealMap.Page(closed.region().union(archived.region()), next);
  }

  private SourceClosure getClosure(LogId log, long minVersion, Principal principal) {
    if (metadata.getVersion() < minVersion) {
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
