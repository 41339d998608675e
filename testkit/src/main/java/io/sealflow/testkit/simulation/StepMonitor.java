package io.sealflow.testkit.simulation;

import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealStep;
import java.util.List;

/**
 * Checks each step against the producer set at its commit. Unlike {@link DeliveryChecker}, this
 * covers producers that join late or rejoin.
 */
final class StepMonitor {
  private final List<ProducerInput> inputs;

  StepMonitor(List<ProducerInput> inputs) {
    this.inputs = inputs;
  }

  /** Checks the step of {@code change}, which {@code metadata} has just applied. */
  void observeMetadata(ClusterMetadata metadata, MetadataChange change) {
    SealStep step = change.delta() == null ? null : change.delta().step();
    if (step != null) {
      step.advances().forEach(advance -> checkAdvance(metadata, step.number(), advance));
    }
  }

  private void checkAdvance(
      ClusterMetadata metadata, long stepNumber, SealStep.SourceAdvance advance) {
    String source = metadata.getVersions().topology().sources().get(advance.source()).name();
    for (ProducerRecord producer : metadata.getProducers(advance.source())) {
      for (ProducerInput input : inputs) {
        if (producer.isMember()
            && input.source.equals(source)
            && input.name.equals(producer.name())) {
          Promise.SEALED.require(
              input.getSentMarks().union(producer.floor()).covers(advance.region()),
              () ->
                  "step %d closes %s, beyond the floor and the marks of %s"
                      .formatted(stepNumber, advance.region(), input));
        }
      }
    }
  }
}
