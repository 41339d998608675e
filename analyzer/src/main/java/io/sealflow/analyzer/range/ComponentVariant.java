package io.sealflow.analyzer.range;

import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import java.util.Map;

/**
 * A definition that a component applies to some of its records, such as an earlier one.
 *
 * @param inputConditions by input index, the condition that its rows must satisfy
 * @param tableRanges by output field, the values of a lookup table that may exceed the declared
 *     bounds
 */
public record ComponentVariant(
    Component component,
    Map<Integer, Expression> inputConditions,
    Map<String, Range> tableRanges) {}
