package io.sealflow.protocol.metadata;

/** The state with which a component starts in a new pipeline version. */
public enum ComponentStart {
  /** It continues with the state of the component that has its name in the previous version. */
  RESTORED,
  /** It starts without state, and emits for all input after the barrier. */
  EMPTY,
  /** It starts without state, and emits only for windows that have no event before the barrier. */
  COMPLETE_WINDOWS
}
