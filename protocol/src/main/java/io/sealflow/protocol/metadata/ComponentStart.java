package io.sealflow.protocol.metadata;

import java.util.List;
import java.util.Map;

/** The state with which a component starts in a new pipeline version. */
public enum ComponentStart {
  /** It continues with the state of the component that has its name in the previous version. */
  RESTORED,
  /** It starts without state, and emits for all input after the barrier. */
  EMPTY,
  /** It starts without state, and emits only for windows that have no event before the barrier. */
  COMPLETE_WINDOWS,
  /** As RESTORED, with other logic. The previous version therefore settles its state first. */
  RESTORED_SETTLED,
  /**
   * As RESTORED_SETTLED, but its waiting records would reach new custom code. The switch is
   * cancelled if it has any.
   */
  RESTORED_DRAINED,
  /**
   * The table of a sink starts from all the sink's records. The replacement is refused if some are
   * deleted. A table that is {@link #EMPTY} starts from those that are retained.
   */
  REBUILT;

  public boolean isRestored() {
    return this == RESTORED || isSettled();
  }

  private boolean isSettled() {
    return this == RESTORED_SETTLED || this == RESTORED_DRAINED;
  }

  /** Returns those of {@code components} that must be settled according to {@code starts}. */
  public static List<String> findSettled(
      List<String> components, Map<String, ComponentStart> starts) {
    return components.stream()
        .filter(name -> starts.getOrDefault(name, EMPTY).isSettled())
        .toList();
  }
}
