package io.sealflow.analyzer.advice;

import io.sealflow.analyzer.Coordination;
import io.sealflow.model.SortKey;
import java.util.List;

/**
 * The outcome of the search for changes that avoid one component's order.
 *
 * @param proposals the confirmed alternatives, smallest first
 * @param searched false if the pipeline is so large that the search did not reach this component
 */
public record Advice(List<Proposal> proposals, boolean searched) {
  /**
   * Changes that avoid the order if all are made.
   *
   * @param coordination the component's placement in the changed pipeline
   * @param orderBy its order in the changed pipeline
   * @param freedComponents the components that no longer need an order, this one included
   */
  public record Proposal(
      List<String> changes,
      Coordination coordination,
      List<SortKey> orderBy,
      List<String> freedComponents) {
    /** Returns the proposal in sentences. */
    @Override
    public String toString() {
      String steps = String.join("; ", changes);
      return Character.toUpperCase(steps.charAt(0))
          + steps.substring(1)
          + ". It is then placed `"
          + coordination
          + "`; this frees "
          + freedComponents.size()
          + (freedComponents.size() == 1 ? " component." : " components.")
          + describeEffect();
    }

    private String describeEffect() {
      return coordination == Coordination.SEAL
          ? " The result changes: records are applied in "
              + (orderBy.isEmpty() ? "canonical" : "`" + orderBy.getFirst() + "`")
              + " order instead of arrival order."
          : "";
    }
  }
}
