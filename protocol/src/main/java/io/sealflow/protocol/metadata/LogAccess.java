package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import org.jspecify.annotations.Nullable;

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
        && metadata.isActiveSource(producer.source())
        && principal.canProduce(topology.sources().get(producer.source()).name(), producer.name());
  }

  /**
   * Returns whether {@code log} belongs to a pipeline version whose output is final, so that no
   * writer may open it. A transaction that relies on false must require {@link Replacement#KEY}.
   */
  public static boolean isFinal(LogId log, ClusterMetadata metadata) {
    Replacement replacement = metadata.getReplacement();
    LogGroup group = log.group();
    if (replacement == null || group.kind() == LogGroup.Kind.SOURCE) {
      return false;
    }
    PipelineVersion writable =
        replacement.phase() == Replacement.Phase.CHECKPOINTING
            ? replacement.version()
            : metadata.getVersions().getActive();
    return group.index()
        < (group.kind() == LogGroup.Kind.CUTS ? writable.stages() : writable.outputs()).start();
  }

  /**
   * Returns why no session of {@code source} may open, or null unless a replacement removes it. A
   * transaction that relies on null must require {@link Replacement#KEY}.
   */
  public static @Nullable String describeRemoval(int source, ClusterMetadata metadata) {
    Replacement replacement = metadata.getReplacement();
    boolean isActive = metadata.isActiveSource(source);
    if (isActive
        && (replacement == null
            || replacement.phase().isFinished()
            || replacement.version().sources().contains(source))) {
      return null;
    }

    return "the source '%s' %s removed from the pipeline"
        .formatted(
            metadata.getVersions().topology().sources().get(source).name(),
            isActive ? "is being" : "has been");
  }
}
