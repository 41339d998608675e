package io.sealflow.model;

import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;

/**
 * The version of the rules by which a pipeline is loaded, analyzed and planned. Replicas must
 * reproduce a deployment's committed output, so a deployment keeps the rules of its release until
 * it is replaced. Everything else uses {@link #CURRENT}.
 */
public enum RuleVersion {
  /** The rules of release c5113af. */
  V1,
  /** The rules of release b34eadf1. */
  V2,
  /** The rules of release 25aab069. */
  V3,
  /** The rules of release 125aedde. */
  V4,
  V5;

  public static final RuleVersion CURRENT = V5;

  public boolean isAtLeast(RuleVersion other) {
    return compareTo(other) >= 0;
  }

  /**
   * Returns whether {@code expression} has a float64 sum or variance whose overflow fails under
   * these rules.
   */
  public boolean hasCheckedFloatSum(Expression expression) {
    return isAtLeast(V3)
        && Expressions.getAggregates(expression).stream()
            .anyMatch(each -> Expressions.isFloatSum(each) || Expressions.isFloatVariance(each));
  }
}
