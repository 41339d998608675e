package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Position;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.load.grammar.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Turns the parse tree of one expression into a typed {@link Expression}. */
final class ExpressionResolver {
  /** The aggregate functions that an expression may call. */
  enum Aggregates {
    NONE,
    /** All but {@code lag}. */
    UNORDERED,
    RUNNING
  }

  /**
   * What an expression may refer to.
   *
   * @param description names the owner of {@code schema} in error messages
   * @param groupFields if not null, the only fields that may be read outside an aggregate
   */
  record Scope(
      Schema schema,
      String description,
      Aggregates aggregates,
      @Nullable List<String> groupFields) {
    static Scope createScalar(Schema schema, String description) {
      return new Scope(schema, description, Aggregates.NONE, null);
    }
  }

  private static final Map<String, String> TYPE_ALIASES =
      Map.of(
          "bigint", "int64", "integer", "int64", "int", "int64", "double", "float64", "float",
          "float64", "boolean", "bool", "varchar", "string", "text", "string");

  private static final Set<String> ZERO_SIGN_READERS =
      Set.of(
          "concat",
          "count",
          "min",
          "max",
          "lag",
          "arg_min",
          "arg_max",
          "min_by",
          "max_by",
          "approx_count_distinct",
          "approx_distinct");

  private final Node.Scalar text;
  private final Scope scope;
  private final ExpressionParser parser;
  private final RuleVersion rules;

  /** The type of a timestamp that is parsed from text. */
  private final FieldType timeType;

  private final boolean hasCheckedCasts;

  /** Whether a literal such as 0.015 is a decimal, because the expression involves another one. */
  private final boolean hasDecimalLiterals;

  private int nodeCount;

  private ExpressionResolver(
      Node.Scalar text,
      Scope scope,
      ExpressionParser parser,
      FieldType timeType,
      boolean hasCheckedCasts,
      boolean hasDecimalLiterals) {
    this.parser = parser;
    this.timeType = timeType;
    this.hasCheckedCasts = hasCheckedCasts;
    this.rules = parser.getRules();
    this.text = text;
    this.scope = scope;
    this.hasDecimalLiterals = hasDecimalLiterals;
  }

  static Expression resolveText(
      Node.Scalar text,
      Scope scope,
      ExpressionParser parser,
      TimestampDefaults defaults,
      String owner) {
    SqlParser.ExpressionContext tree = parser.parseExpression(text);
    ExpressionResolver resolver =
        new ExpressionResolver(
            text,
            scope,
            parser,
            defaults.getType(owner),
            defaults.hasCheckedCasts(owner),
            involvesDecimal(tree, scope));
    Expression expression = resolver.resolveExpression(tree);
    resolver.checkSize(expression, 1);
    return resolver.excludeNegativeZero(expression);
  }

  private static boolean involvesDecimal(ParserRuleContext tree, Scope scope) {
    if (tree instanceof SqlParser.ReferenceContext) {
      int index = scope.schema().indexOf(tree.getText().replace("\"", ""));
      return index >= 0 && scope.schema().getField(index).type().isDecimal();
    }
    if (tree instanceof SqlParser.CastContext cast
        && DecimalRules.isTypeName(cast.typeName().getText())) {
      return true;
    }
    for (int index = 0; index < tree.getChildCount(); index++) {
      if (tree.getChild(index) instanceof ParserRuleContext child
          && involvesDecimal(child, scope)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the text of a float64 {@code value}, and any other value as it is. A component that an
   * earlier release deployed, as {@link #timeType} tells, keeps the exponents of a plain cast,
   * because its strings may be keys of state.
   */
  private Expression formatFloat(Expression value) {
    return value.type() == FieldType.FLOAT64 && timeType == FieldType.TIMESTAMP_MICROS
        ? new Expression.Call(ScalarFunction.FORMAT_FLOAT, List.of(value), FieldType.STRING)
        : value;
  }

  private Expression excludeNegativeZero(Expression value) {
    return rules == RuleVersion.V1 ? value : NegativeZero.excludeFrom(value);
  }

  /** The result of other functions is a number, which is corrected where it is emitted. */
  private List<Expression> prepareArguments(String function, List<Expression> arguments) {
    return ZERO_SIGN_READERS.contains(function)
        ? arguments.stream()
            .map(this::excludeNegativeZero)
            .map(value -> function.equals("concat") ? formatFloat(value) : value)
            .toList()
        : arguments;
  }

  private void checkSize(Expression expression, int depth) {
    if (depth > Limits.MAX_EXPRESSION_DEPTH || ++nodeCount > Limits.MAX_EXPRESSION_NODES) {
      throw ErrorCode.LIMIT_EXCEEDED.createException(
          text.position(),
          "the expression exceeds the limit of "
              + Limits.MAX_EXPRESSION_DEPTH
              + " nested operators or "
              + Limits.MAX_EXPRESSION_NODES
              + " operands; split it over several map components");
    }
    for (Expression operand : expression.getOperands()) {
      checkSize(operand, depth + 1);
    }
  }

  private Expression resolveExpression(SqlParser.ExpressionContext tree) {
    List<Expression> operands = tree.conjunction().stream().map(this::resolveConjunction).toList();
    return operands.size() == 1
        ? operands.getFirst()
        : new Expression.Or(requireConditions(operands, "OR", tree));
  }

  private Expression resolveConjunction(SqlParser.ConjunctionContext tree) {
    List<Expression> operands = tree.negation().stream().map(this::resolveNegation).toList();
    return operands.size() == 1
        ? operands.getFirst()
        : new Expression.And(requireConditions(operands, "AND", tree));
  }

  private List<Expression> requireConditions(
      List<Expression> operands, String operator, ParserRuleContext tree) {
    return operands.stream().map(operand -> requireCondition(operand, operator, tree)).toList();
  }

  private Expression requireCondition(Expression operand, String operator, ParserRuleContext tree) {
    return TypeRules.coerce(operand, FieldType.BOOL, operator, getPosition(tree.start));
  }

  private Expression resolveNegation(SqlParser.NegationContext tree) {
    SqlParser.PredicateContext predicate = tree.predicate();
    Expression result = resolveConcatenation(predicate.concatenation());
    if (predicate.test() != null) {
      result = resolveTest(result, predicate.test());
    }
    for (TerminalNode _ : tree.NOT()) {
      result = new Expression.Not(requireCondition(result, "NOT", predicate));
    }
    return result;
  }

  private Expression resolveTest(Expression subject, SqlParser.TestContext tree) {
    Position position = getPosition(tree.start);
    Expression result =
        switch (tree) {
          case SqlParser.ComparisonTestContext test ->
              TypeRules.createComparison(
                  getComparison(test.operator.getText()),
                  subject,
                  resolveConcatenation(test.concatenation()),
                  position);
          case SqlParser.BetweenTestContext test ->
              new Expression.And(
                  List.of(
                      TypeRules.createComparison(
                          ComparisonOperator.GREATER_OR_EQUAL,
                          subject,
                          resolveConcatenation(test.concatenation(0)),
                          position),
                      TypeRules.createComparison(
                          ComparisonOperator.LESS_OR_EQUAL,
                          subject,
                          resolveConcatenation(test.concatenation(1)),
                          position)));
          case SqlParser.InTestContext test -> {
            List<Expression> values =
                TypeRules.unifyCompared(
                    Stream.concat(
                            Stream.of(subject),
                            test.expression().stream().map(this::resolveExpression))
                        .toList(),
                    "IN",
                    position);
            yield new Expression.In(values.getFirst(), values.subList(1, values.size()));
          }
          case SqlParser.LikeTestContext test ->
              new FunctionCall(
                      "like",
                      List.of(subject, resolveConcatenation(test.concatenation())),
                      position)
                  .resolveScalar(parser.getZoneReader(), rules);
          default -> new Expression.IsNull(subject);
        };
    return tree.getToken(SqlParser.NOT, 0) == null ? result : new Expression.Not(result);
  }

  private static ComparisonOperator getComparison(String symbol) {
    return switch (symbol) {
      case "=" -> ComparisonOperator.EQUAL;
      case "<" -> ComparisonOperator.LESS;
      case "<=" -> ComparisonOperator.LESS_OR_EQUAL;
      case ">" -> ComparisonOperator.GREATER;
      case ">=" -> ComparisonOperator.GREATER_OR_EQUAL;
      default -> ComparisonOperator.NOT_EQUAL;
    };
  }

  private Expression resolveConcatenation(SqlParser.ConcatenationContext tree) {
    List<Expression> operands = tree.sum().stream().map(this::resolveSum).toList();
    return operands.size() == 1
        ? operands.getFirst()
        : new FunctionCall("concat", prepareArguments("concat", operands), getPosition(tree.start))
            .resolveScalar(parser.getZoneReader(), rules);
  }

  private Expression resolveSum(SqlParser.SumContext tree) {
    return combineOperands(
        tree.product().stream().map(this::resolveProduct).toList(), tree.operators);
  }

  private Expression resolveProduct(SqlParser.ProductContext tree) {
    return combineOperands(
        tree.signed().stream().map(this::resolveSigned).toList(), tree.operators);
  }

  private Expression combineOperands(List<Expression> operands, List<Token> operators) {
    Expression result = operands.getFirst();
    for (int index = 0; index < operators.size(); index++) {
      Token token = operators.get(index);
      ArithmeticOperator operator =
          switch (token.getText()) {
            case "+" -> ArithmeticOperator.ADD;
            case "-" -> ArithmeticOperator.SUBTRACT;
            case "*" -> ArithmeticOperator.MULTIPLY;
            case "/" -> ArithmeticOperator.DIVIDE;
            default -> ArithmeticOperator.MODULO;
          };
      result =
          TypeRules.createArithmetic(
              operator, result, operands.get(index + 1), token.getText(), getPosition(token));
    }
    return result;
  }

  private Expression resolveSigned(SqlParser.SignedContext tree) {
    if (tree.signs.isEmpty()) {
      return resolvePrimary(tree.primary());
    }
    boolean negative =
        tree.signs.stream().filter(sign -> sign.getText().equals("-")).count() % 2 == 1;
    if (negative
        && tree.primary() instanceof SqlParser.LiteralContext literal
        && (literal.INTEGER() != null || literal.FLOAT() != null)) {
      return resolveLiteral(literal.value, "-");
    }
    Expression operand =
        TypeRules.requireNumber(resolvePrimary(tree.primary()), "a sign", getPosition(tree.start));
    return negative ? new Expression.Negate(operand) : operand;
  }

  private Expression resolvePrimary(SqlParser.PrimaryContext tree) {
    return switch (tree) {
      case SqlParser.LiteralContext literal -> resolveLiteral(literal.value, "");
      case SqlParser.TimestampLiteralContext literal ->
          TypeRules.parseTimestamp(
              unquoteString(literal.STRING().getText()), timeType, getPosition(tree.start));
      case SqlParser.ParenthesizedContext inner -> resolveExpression(inner.expression());
      case SqlParser.ConditionalContext conditional -> resolveCase(conditional);
      case SqlParser.CastContext cast -> resolveCast(cast);
      case SqlParser.CallContext call -> resolveCall(call);
      default -> resolveReference(tree.start);
    };
  }

  private Expression resolveLiteral(Token token, String sign) {
    return switch (token.getType()) {
      case SqlParser.INTEGER ->
          TypeRules.parseLiteral(FieldType.INT64, sign + token.getText(), getPosition(token));
      case SqlParser.FLOAT ->
          hasDecimalLiterals && !token.getText().toLowerCase(Locale.ROOT).contains("e")
              ? DecimalRules.parseLiteral(sign + token.getText(), getPosition(token))
              : TypeRules.parseLiteral(
                  FieldType.FLOAT64, sign + token.getText(), getPosition(token));
      case SqlParser.STRING ->
          rules == RuleVersion.V1
              ? new Literal(FieldType.STRING, unquoteString(token.getText()))
              : TypeRules.parseLiteral(
                  FieldType.STRING, unquoteString(token.getText()), getPosition(token));
      case SqlParser.NULL -> TypeRules.NULL;
      default -> new Literal(FieldType.BOOL, token.getType() == SqlParser.TRUE);
    };
  }

  private static String unquoteString(String quoted) {
    return quoted.substring(1, quoted.length() - 1).replace("''", "'");
  }

  private Expression resolveCase(SqlParser.ConditionalContext tree) {
    Expression subject = tree.subject == null ? null : resolveExpression(tree.subject);
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (SqlParser.BranchContext branch : tree.branch()) {
      Expression test = resolveExpression(branch.expression(0));
      conditions.add(
          subject == null
              ? requireCondition(test, "WHEN", branch)
              : TypeRules.createComparison(
                  ComparisonOperator.EQUAL, subject, test, getPosition(branch.start)));
      results.add(resolveExpression(branch.expression(1)));
    }
    results.add(tree.otherwise == null ? TypeRules.NULL : resolveExpression(tree.otherwise));
    List<Expression> unified =
        TypeRules.unify(results, "each result of CASE", getPosition(tree.start));
    return new Expression.Case(
        IntStream.range(0, conditions.size())
            .mapToObj(index -> new Expression.Branch(conditions.get(index), unified.get(index)))
            .toList(),
        unified.getLast());
  }

  private Expression resolveCast(SqlParser.CastContext tree) {
    String name = tree.typeName().getText().toLowerCase(Locale.ROOT);
    Node typeName =
        new Node.Scalar(
            getPosition(tree.typeName().start), TYPE_ALIASES.getOrDefault(name, name), true, 0);
    Expression operand = resolveExpression(tree.expression());
    FieldType type = typeName.asType();
    Expression result =
        TypeRules.createCast(
            type == FieldType.STRING ? formatFloat(excludeNegativeZero(operand)) : operand,
            type,
            getPosition(tree.start));
    if (result instanceof Expression.Cast cast
        && operand.type() == FieldType.STRING
        && type != FieldType.STRING) {
      result =
          new Expression.Cast(
              cast.operand(), type.isTimestamp() ? timeType : type, rules == RuleVersion.V1);
    }
    return type.isDecimal() && hasCheckedCasts ? DecimalRules.limitPrecision(result, name) : result;
  }

  private Expression resolveCall(SqlParser.CallContext tree) {
    String name = tree.name().getText().toLowerCase(Locale.ROOT);
    Position position = getPosition(tree.start);
    // An unknown aggregate would otherwise be reported as a fault of its arguments.
    new FunctionCall(name, List.of(), position).requireKnownName();
    if ((tree.star != null || tree.DISTINCT() != null) && !name.equals("count")) {
      throw ErrorCode.INVALID_VALUE.createException(
          position, "only count() takes * or DISTINCT, but this is " + name + "()");
    }
    if (!AggregateCalls.isAggregate(name)) {
      if (tree.filter != null) {
        throw ErrorCode.INVALID_VALUE.createException(
            position, "only an aggregate takes FILTER, but this is " + name + "()");
      }
      Expression call =
          new FunctionCall(
                  name,
                  prepareArguments(
                      name, tree.arguments.stream().map(this::resolveExpression).toList()),
                  position)
              .resolveScalar(parser.getZoneReader(), rules);
      return hasCheckedCasts ? ReplaceCalls.limitGrowth(call) : call;
    }
    if (name.equals("lag") && scope.aggregates() != Aggregates.RUNNING) {
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "lag() is not allowed here; it belongs in the compute of an aggregate with 'rolling' or 'emit: running', outside other aggregates");
    }
    if (scope.aggregates() == Aggregates.NONE) {
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "the aggregate "
              + name
              + "() is not allowed here; aggregates do not nest, and belong in an aggregate's compute or a threshold's when or select");
    }
    ExpressionResolver inner =
        new ExpressionResolver(
            text,
            Scope.createScalar(scope.schema(), scope.description()),
            parser,
            timeType,
            hasCheckedCasts,
            hasDecimalLiterals);
    Expression filter =
        tree.filter == null
            ? null
            : requireCondition(inner.resolveExpression(tree.filter), "FILTER", tree.filter);
    return AggregateCalls.resolveAggregate(
        new FunctionCall(
            name,
            prepareArguments(name, tree.arguments.stream().map(inner::resolveExpression).toList()),
            position),
        tree.star != null,
        tree.DISTINCT() != null,
        filter);
  }

  private Expression resolveReference(Token token) {
    String name = token.getText().replace("\"", "");
    int index = scope.schema().indexOf(name);
    if (index < 0) {
      boolean mayBeString =
          token.getType() == SqlParser.QUOTED_IDENTIFIER
              || (!text.plain() && text.text().equals(name));
      String hint = mayBeString ? " (a string constant is written \"'" + name + "'\")" : "";
      throw LoadException.createUnknownField(
          getPosition(token), name, scope.description() + hint, scope.schema());
    }
    List<String> groupFields = scope.groupFields();
    if (groupFields != null && !groupFields.contains(name)) {
      throw ErrorCode.INVALID_VALUE.createException(
          getPosition(token),
          "the field '"
              + name
              + "' has many values in a group; add it to 'by', or use an aggregate such as max("
              + name
              + ")");
    }
    return new Expression.FieldReference(scope.schema().getField(index), index);
  }

  private Position getPosition(Token token) {
    return text.getPosition(token.getStartIndex());
  }
}
