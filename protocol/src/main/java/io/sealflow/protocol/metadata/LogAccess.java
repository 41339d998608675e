package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
   * Returns whether no writer may open {@code log}, because the output of its shard is final or its
   * source is about to change its version. A transaction that relies on false must require {@link
   * #getFinalityKeys}.
   */
  public static boolean isFinal(LogId log, ClusterMetadata metadata) {
    Replacement replacement = metadata.getReplacement();
    LogGroup group = log.group();
    if (group.kind() == LogGroup.Kind.OUTPUT) {
      int stage = getWriterStage(log, metadata);
      if (Resharding.isCheckpointing(metadata, stage)
          || metadata.getVersions().getShards(stage).findLogEnd(log) != null) {
        return true;
      }
    }
    if (replacement == null) {
      return false;
    }
    if (group.kind() == LogGroup.Kind.SOURCE) {
      return replacement.phase() == Replacement.Phase.CHECKPOINTING
          && changesSourceVersion(replacement, group.index(), metadata);
    }
    PipelineVersion writable =
        replacement.phase() == Replacement.Phase.CHECKPOINTING
            ? replacement.version()
            : metadata.getVersions().getActive();
    return group.index()
        < (group.kind() == LogGroup.Kind.CUTS ? writable.stages() : writable.outputs()).start();
  }

  /** Returns the records on which a result false of {@link #isFinal} depends. */
  public static List<RecordKey> getFinalityKeys(LogId log, ClusterMetadata metadata) {
    return log.group().kind() == LogGroup.Kind.OUTPUT
        ? List.of(Replacement.KEY, Resharding.getKey(getWriterStage(log, metadata)))
        : List.of(Replacement.KEY);
  }

  private static int getWriterStage(LogId log, ClusterMetadata metadata) {
    return metadata.getVersions().topology().outputs().get(log.group().index()).stage();
  }

  /**
   * Returns the producers' logs that must be closed when {@code replacement} is activated, so that
   * no session can append a mark that it has rounded by the previous version's window, and no
   * gateway an event that it has parsed by the previous version's fields.
   */
  public static List<LogId> findOutdatedProducerLogs(
      Replacement replacement, ClusterMetadata metadata) {
    return IntStream.range(0, metadata.getVersions().topology().sources().size())
        .boxed()
        .flatMap(source -> findOutdatedProducers(replacement, source, metadata))
        .map(ProducerRecord::getLog)
        .toList();
  }

  private static Stream<ProducerRecord> findOutdatedProducers(
      Replacement replacement, int source, ClusterMetadata metadata) {
    if (changesSourceVersion(replacement, source, metadata)) {
      return metadata.getProducers(source).stream();
    }
    return changesInput(replacement, source, metadata)
        ? metadata.getProducers(source).stream().filter(ProducerRecord::hasProxiedWriter)
        : Stream.empty();
  }

  /**
   * Returns whether no gateway may open a log of {@code source}, because its input revision is
   * about to change. A transaction that relies on false must require {@link #getFinalityKeys}.
   */
  public static boolean isInputChanging(int source, ClusterMetadata metadata) {
    Replacement replacement = metadata.getReplacement();
    return replacement != null
        && replacement.phase() == Replacement.Phase.CHECKPOINTING
        && changesInput(replacement, source, metadata);
  }

  public static int getInputRevision(int source, ClusterMetadata metadata) {
    return metadata.getVersions().topology().sources().get(source).getInputRevision();
  }

  private static boolean changesInput(
      Replacement replacement, int source, ClusterMetadata metadata) {
    return getInputRevision(source, metadata)
        != replacement.deployment().topology().sources().get(source).getInputRevision();
  }

  private static boolean changesSourceVersion(
      Replacement replacement, int source, ClusterMetadata metadata) {
    return SessionToken.computeSourceVersion(
            metadata.getVersions().topology().sources().get(source))
        != SessionToken.computeSourceVersion(
            replacement.deployment().topology().sources().get(source));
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
