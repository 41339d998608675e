package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the labels of all streams as least fixed points. Divergence belongs to a component's
 * state, so it reaches every output that reads the state, not only the output of the path that
 * causes it.
 */
final class LabelRule {
  private final ConfluenceRule confluence;
  private final SealPropagation seals;
  private final Map<String, StreamLabel> labels = new HashMap<>();
  private final Map<String, StreamLabel> enforcedLabels = new HashMap<>();

  LabelRule(DependencyGraph graph, ConfluenceRule confluence, SealPropagation seals) {
    this.confluence = confluence;
    this.seals = seals;
    graph.iterateToFixedPoint(origin -> updateLabels(origin.component(), origin.output()));
  }

  StreamLabel getLabel(String stream) {
    return labels.getOrDefault(stream, StreamLabel.ASYNC);
  }

  StreamLabel getEnforcedLabel(String stream) {
    return enforcedLabels.getOrDefault(stream, StreamLabel.ASYNC);
  }

  private boolean updateLabels(Component component, Signature.Output output) {
    Signature signature = component.signature();
    List<ComponentPath> allPaths = confluence.getLabelling(component).paths();
    List<ComponentPath> paths =
        allPaths.stream().filter(path -> path.to().equals(output.name())).toList();
    boolean readsState = paths.stream().anyMatch(path -> path.label() != PathLabel.CR);
    PlacementRule.Placement placement = seals.getPlacement(component);

    StreamLabel label = StreamLabel.ASYNC;
    if (readsState && isTainted(signature, allPaths, placement.needsOrder())) {
      label = StreamLabel.DIVERGE;
    } else if (placement.needsOrder()
        && paths.stream().anyMatch(path -> path.label() == PathLabel.OR)) {
      label = StreamLabel.INST;
    }
    if (signature.replicas() == 1 && label != StreamLabel.ASYNC) {
      label = StreamLabel.RUN;
    }
    StreamLabel enforced =
        (readsState && placement.coordination() == Coordination.ORDER)
            ? StreamLabel.RUN
            : StreamLabel.ASYNC;

    List<Signature.Input> dependencies =
        new ArrayList<>(readsState ? signature.getWriters() : List.of());
    paths.forEach(path -> dependencies.add(signature.getInput(path.from())));
    for (Signature.Input input : dependencies) {
      label = getWorse(label, getLabel(input.stream()));
      enforced = getWorse(enforced, getEnforcedLabel(input.stream()));
    }
    boolean changed =
        label != getLabel(output.stream()) || enforced != getEnforcedLabel(output.stream());
    labels.put(output.stream(), label);
    enforcedLabels.put(output.stream(), enforced);
    return changed;
  }

  private boolean isTainted(Signature signature, List<ComponentPath> paths, boolean needsOrder) {
    return paths.stream()
        .anyMatch(
            path ->
                (needsOrder && path.label() == PathLabel.OW)
                    || (path.label().isWriting()
                        && getLabel(signature.getInput(path.from()).stream())
                                .compareTo(StreamLabel.INST)
                            >= 0));
  }

  private static StreamLabel getWorse(StreamLabel first, StreamLabel second) {
    return first.compareTo(second) >= 0 ? first : second;
  }
}
