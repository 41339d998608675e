package io.sealflow.controller.cluster;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.AdminRequests.RevokeCredentials;
import io.sealflow.protocol.metadata.Revocations;

/** Stores revocations in the metadata, from which every node enforces them. */
public final class RevocationService {
  public RevocationService(LeaderContext context) {
    context.setCallHandler(
        RevokeCredentials.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(),
                call,
                transaction -> {
                  Revocations stored = Revocations.getRecord(context.getMetadata());
                  Revocations united = stored.union(request.added());
                  transaction.require(Revocations.KEY);
                  if (!united.equals(stored)) {
                    transaction.put(united);
                  }
                  return united;
                }));
  }
}
