package io.sealflow.protocol.engine;

/** The slices of {@link StageEngine#settleState}. */
public interface Settlement {
  /** Does a few milliseconds of work, and returns true when the state is settled. */
  boolean proceed();
}
