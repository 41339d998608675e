package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;

/** Fences the writers of logs that began after the point from which the cluster was restored. */
final class LostSessions {
  static final String REASON =
      "the cluster has been restored from its archive; open the producer again, and resend what"
          + " follows its last saved sequence number";

  private LostSessions() {}

  /** A deposed leader may lack the session's segment too, so only a further commit decides. */
  static void runUnlessLost(
      LeaderContext context, LogRequests.Session session, IncomingCall<?> call, Runnable action) {
    ClusterMetadata metadata = context.getMetadata();
    if (ArchiveRestore.findLatest(metadata) == null || isKnown(session, metadata)) {
      action.run();
      return;
    }
    MetadataStore store = context.getStore();
    store.commit(
        store.beginTransaction(),
        _ -> call.fail(isKnown(session, metadata) ? Code.UNAVAILABLE : Code.CONFLICT, REASON));
  }

  private static boolean isKnown(LogRequests.Session session, ClusterMetadata metadata) {
    return metadata.getWrittenLog(session.log()).version() >= session.segmentNumber();
  }
}
