package io.sealflow.worker.sequencer;

import io.sealflow.protocol.env.Network;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCreditRequest;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.ShardContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Passes the sequencers' requests for credit to the replicas of one node. */
public final class CycleCreditSenders {
  private final Set<CycleCreditSender> senders = new LinkedHashSet<>();

  public CycleCreditSenders(Network network) {
    network.setHandler(
        CycleCreditRequest.class,
        (peer, request) -> senders.forEach(sender -> sender.onRequest(peer.getNodeId(), request)));
  }

  public CycleCreditSender openSender(
      ShardContext context, InputDriver driver, List<OutputLog> outputs) {
    CycleCreditSender sender = new CycleCreditSender(context, driver, outputs, senders::remove);
    senders.add(sender);
    return sender;
  }
}
