package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.columnar.time.ZonedWindows;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.text.ValueText;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.batch.Timestamps;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Translates typed expressions into trees of column loops. */
public final class ExpressionCompiler {
  /** The compiler of expressions without aggregates. */
  public static final ExpressionCompiler SCALAR = new ExpressionCompiler(List.of());

  private final List<Aggregate> aggregates;
  private final boolean hasWideFunctions;

  /** Creates a compiler whose evaluators read {@code aggregates} from {@link Scope#aggregates}. */
  public ExpressionCompiler(List<Aggregate> aggregates) {
    this(aggregates, false);
  }

  /** If {@code hasWideFunctions}, {@link WideFunctionEvaluator} computes the functions of sums. */
  public ExpressionCompiler(List<Aggregate> aggregates, boolean hasWideFunctions) {
    this.aggregates = aggregates;
    this.hasWideFunctions = hasWideFunctions;
  }

  public ValueEvaluator compileValue(Expression expression) {
    return switch (expression) {
      case Literal literal -> new ConstantEvaluator(literal);
      case Expression.FieldReference reference ->
          scope -> ValueVector.of(scope.rows().getColumn(reference.index()), scope.getRowCount());
      case Aggregate aggregate -> {
        int index = aggregates.indexOf(aggregate);
        yield scope -> scope.aggregates().get(index);
      }
      case Expression.Arithmetic arithmetic -> compileArithmetic(arithmetic);
      case Expression.Negate negate -> compileNegation(negate.operand());
      case Expression.Condition condition -> {
        ConditionEvaluator evaluator = compileCondition(condition);
        yield scope -> evaluator.evaluate(scope).toValues(scope);
      }
      case Expression.Case conditional ->
          ConditionalEvaluators.createCase(
              conditional.type(),
              compileConditions(
                  conditional.branches().stream().map(Expression.Branch::condition).toList()),
              compileValues(
                  conditional.branches().stream().map(Expression.Branch::result).toList()),
              compileValue(conditional.otherwise()));
      case Expression.Coalesce coalesce ->
          ConditionalEvaluators.createCoalesce(coalesce.type(), compileValues(coalesce.operands()));

      case Expression.Cast cast ->
          compileFunction(cast, operands -> createCast(cast, operands.getFirst()));
      case Expression.Window window -> compileWindow(window);
      case Expression.Call call -> compileFunction(call, arguments -> createCall(call, arguments));
    };
  }

  public ConditionEvaluator compileCondition(Expression expression) {
    return switch (expression) {
      case Expression.Comparison comparison -> compileComparison(comparison);
      case Expression.And and -> ConditionalEvaluators.createAnd(compileConditions(and.operands()));
      case Expression.Or or -> ConditionalEvaluators.createOr(compileConditions(or.operands()));
      case Expression.In in -> compileIn(in);
      case Expression.Not not -> {
        ConditionEvaluator operand = compileCondition(not.operand());
        yield scope -> operand.evaluate(scope).negate();
      }
      case Expression.IsNull isNull -> compileIsNull(compileValue(isNull.operand()));
      default -> {
        ValueEvaluator value = compileValue(expression);
        yield scope -> TruthVector.fromValues(value.evaluate(scope), scope.getRowCount());
      }
    };
  }

  private ValueEvaluator compileArithmetic(Expression.Arithmetic arithmetic) {
    ValueEvaluator left = compileValue(arithmetic.left());
    ValueEvaluator right = compileValue(scaleRightOperand(arithmetic));
    FieldType type = arithmetic.type();
    if (arithmetic.operator() == ArithmeticOperator.DIVIDE
        && type != FieldType.INT64
        && arithmetic.left().type().isExactNumber()) {
      return new DecimalDivision(left, right, type, RoundingMode.HALF_UP);
    }
    boolean isWide = type.isDecimal() || ExpressionProperties.containsIntegerSum(arithmetic);
    return new ArithmeticEvaluator(arithmetic.operator(), left, right, type, isWide);
  }

  /** Returns the right operand, in the unit of the timestamp to which it is added. */
  private static Expression scaleRightOperand(Expression.Arithmetic arithmetic) {
    return arithmetic.type() == FieldType.TIMESTAMP_MICROS
        ? new Expression.Arithmetic(
            ArithmeticOperator.MULTIPLY,
            arithmetic.right(),
            new Literal(FieldType.INT64, (long) Timestamps.MICROS_PER_MILLI),
            FieldType.INT64)
        : arithmetic.right();
  }

  private List<ValueEvaluator> compileValues(List<Expression> expressions) {
    return expressions.stream().map(this::compileValue).toList();
  }

  private List<ConditionEvaluator> compileConditions(List<Expression> expressions) {
    return expressions.stream().map(this::compileCondition).toList();
  }

  private static ConditionEvaluator compileIsNull(ValueEvaluator operand) {
    return scope -> {
      int rowCount = scope.getRowCount();
      ValueVector vector = operand.evaluate(scope);
      Failures failures = new Failures(rowCount);
      vector.addHardFailures(failures);
      return new TruthVector(
          Bitmaps.fromFlags(vector.column().nulls(), rowCount),
          Bitmaps.createEmpty(rowCount),
          failures);
    };
  }

  private ConditionEvaluator compileComparison(Expression.Comparison comparison) {
    ValueEvaluator left = compileValue(comparison.left());
    if (comparison.right() instanceof Literal(_, String constant)) {
      return new StringPredicateEvaluator(
          left,
          text ->
              ComparisonEvaluator.testComparison(
                  comparison.operator(), CanonicalOrder.compareStrings(text, constant)));
    }
    return new ComparisonEvaluator(comparison.operator(), left, compileValue(comparison.right()));
  }

  private ConditionEvaluator compileIn(Expression.In in) {
    if (IntegerSetEvaluator.appliesTo(in)) {
      return new IntegerSetEvaluator(compileValue(in.operand()), in.candidates());
    }
    Set<String> constants = new HashSet<>();
    for (Expression candidate : in.candidates()) {
      if (!(candidate instanceof Literal(_, String constant))) {
        return ConditionalEvaluators.createIn(
            compileValue(in.operand()), compileValues(in.candidates()));
      }
      constants.add(constant);
    }
    return new StringPredicateEvaluator(compileValue(in.operand()), constants::contains);
  }

  private ValueEvaluator compileWindow(Expression.Window window) {
    StoredZone zone = window.zone();
    ValueEvaluator operand = compileValue(window.operand());
    return zone == null
        ? new WindowEvaluator(operand, window.sizeMillis())
        : new ZonedWindowEvaluator(operand, new ZonedWindows(zone, window.sizeMillis()));
  }

  private ValueEvaluator compileNegation(Expression operand) {
    if (operand.type() == FieldType.FLOAT64) {
      return NumericFunctions.createFloatNegation(compileValue(operand));
    }
    Literal zero = new Literal(operand.type(), 0L);
    return compileValue(
        new Expression.Arithmetic(ArithmeticOperator.SUBTRACT, zero, operand, operand.type()));
  }

  private ValueEvaluator compileFunction(
      Expression expression, Function<List<ValueEvaluator>, ValueEvaluator> factory) {
    List<ValueEvaluator> arguments = compileValues(expression.getOperands());
    if (DecimalFunctions.appliesTo(expression)) {
      return DecimalFunctions.create(expression, arguments);
    }
    return hasWideFunctions && ExpressionProperties.containsIntegerSum(expression)
        ? WideFunctionEvaluator.create(expression, arguments, factory)
        : factory.apply(arguments);
  }

  private static ValueEvaluator createCast(Expression.Cast cast, ValueEvaluator operand) {
    FieldType to = cast.type();
    FieldType from = cast.operand().type();
    if (from != FieldType.STRING && to != FieldType.STRING) {
      return NumericFunctions.createCast(operand, from, to);
    }
    return new StringFunctionEvaluator(
        from == FieldType.STRING
            ? values -> cast.parseText((String) values[0])
            : values -> ValueText.formatValue(from, values[0]),
        List.of(operand),
        to,
        ErrorCode.INVALID_CAST);
  }

  private static ValueEvaluator createCall(Expression.Call call, List<ValueEvaluator> arguments) {
    if (call.function() == ScalarFunction.FORMAT_FLOAT) {
      return new StringFunctionEvaluator(
          values -> ValueText.formatPlainFloat((Double) values[0]),
          arguments,
          FieldType.STRING,
          ErrorCode.INVALID_CAST);
    }
    if (call.arguments().getFirst().type() != FieldType.STRING) {
      return NumericFunctions.createCall(call.function(), arguments, call.type());
    }
    return new StringFunctionEvaluator(
        PatternFunctions.compileFunction(call),
        arguments,
        call.type(),
        call.function() == ScalarFunction.CHECKED_REPLACE
            ? ErrorCode.RECORD_TOO_LARGE
            : ErrorCode.INVALID_ARGUMENT);
  }
}
