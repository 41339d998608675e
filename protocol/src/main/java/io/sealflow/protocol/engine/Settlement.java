package io.sealflow.protocol.engine;

/** The slices of {@link StageEngine#settleState}. */
public interface Settlement {
  /** The outcome of a slice. */
  enum Status {
    RUNNING,
    SETTLED,
    /** Rows remain postponed. The engine may run on, and be settled again. */
    OUT_OF_MEMORY
  }

  /** Does a few milliseconds of work. It is called again only after {@link Status#RUNNING}. */
  Status proceed();
}
