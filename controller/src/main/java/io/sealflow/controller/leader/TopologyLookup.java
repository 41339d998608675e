package io.sealflow.controller.leader;

import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.RequestNames;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import java.util.List;

/** Resolves the names in requests, and throws {@link ControlException} for unknown ones. */
public final class TopologyLookup {
  private TopologyLookup() {}

  public static Deployment requireDeployment(ClusterMetadata metadata) {
    Deployment deployment = metadata.getDeployment();
    if (deployment == null) {
      throw new ControlException(ControlException.Code.NOT_DEPLOYED, "no pipeline is deployed");
    }
    return deployment;
  }

  public static int findSource(ClusterMetadata metadata, String name) {
    List<Source> sources = requireDeployment(metadata).topology().sources();
    return findIndex("source", sources.stream().map(Source::name).toList(), name);
  }

  public static int findSink(ClusterMetadata metadata, String name) {
    List<Sink> sinks = requireDeployment(metadata).topology().sinks();
    return findIndex("sink", sinks.stream().map(Sink::name).toList(), name);
  }

  /** Checks the name of a new producer or subscription. */
  public static void validateName(String kind, String name) {
    RequestNames.validateName(kind, name);
  }

  private static int findIndex(String kind, List<String> names, String name) {
    int index = names.indexOf(name);
    if (index < 0) {
      throw new ControlException(
          ControlException.Code.NOT_FOUND,
          "the pipeline has no %s '%s'; its %ss are %s".formatted(kind, name, kind, names));
    }
    return index;
  }
}
