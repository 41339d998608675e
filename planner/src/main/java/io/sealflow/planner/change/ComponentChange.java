package io.sealflow.planner.change;

import io.sealflow.protocol.metadata.ComponentStart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replacement does to one component.
 *
 * @param start null for a dropped component
 * @param details what changes, including the placement, the wait and the shard count
 * @param risk how the change loses state or gives partial results, if it does
 * @param isAccepted whether the operator has named the component
 */
public record ComponentChange(
    String name,
    Kind kind,
    @Nullable ComponentStart start,
    List<String> details,
    @Nullable Risk risk,
    boolean isAccepted) {
  /** How the component compares with that of the running pipeline. */
  public enum Kind {
    KEPT,
    CHANGED,
    NEW,
    DROPPED
  }

  /**
   * Why a change needs the operator's acceptance.
   *
   * @param remedy the options that accept it, and their effects
   */
  public record Risk(String reason, String remedy) {}

  /** Returns this change with {@code added} after any risk that it has. */
  ComponentChange addRisk(Risk added) {
    Risk combined =
        risk == null
            ? added
            : new Risk(risk.reason + "; and " + added.reason, risk.remedy + "; " + added.remedy);
    return new ComponentChange(name, kind, start, details, combined, isAccepted);
  }

  ComponentChange withAccepted(boolean newIsAccepted) {
    return new ComponentChange(name, kind, start, details, risk, newIsAccepted);
  }

  public boolean isRefused() {
    return risk != null && !isAccepted;
  }
}
