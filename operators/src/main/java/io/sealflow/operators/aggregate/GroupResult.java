package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.keyed.OperatorContext;

/** Computes and filters the output of a group under one definition of an {@code aggregate}. */
record GroupResult(GroupProjection projection, HavingFilter having) {
  static GroupResult of(
      Component.Aggregate component, AggregateList list, OperatorContext context) {
    return new GroupResult(
        new GroupProjection(
            context.getInputSchema(0),
            component.by(),
            component.compute(),
            new ExpressionCompiler(list.declared())),
        new HavingFilter(component.having()));
  }
}
