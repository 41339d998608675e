package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;

/** Decides who may write a log. */
public final class LogAccess {
  private LogAccess() {}

  /** A producer's log is written under its name, and every other log by nodes. */
  public static boolean canWrite(Principal principal, LogId log, ClusterMetadata metadata) {
    if (log.group().kind() != LogGroup.Kind.SOURCE) {
      return principal.hasRole(Principal.Role.NODE);
    }
    ProducerRecord producer = metadata.getProducer(log);
    Topology topology = metadata.getTopology();
    return producer != null
        && topology != null
        && principal.canProduce(topology.sources().get(producer.source()).name(), producer.name());
  }
}
