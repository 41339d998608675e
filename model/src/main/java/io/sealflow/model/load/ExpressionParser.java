package io.sealflow.model.load;

import io.sealflow.model.Position;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.grammar.SqlLexer;
import io.sealflow.model.load.grammar.SqlParser;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Parses expressions, each distinct text once. */
final class ExpressionParser {
  private final Map<String, SqlParser.ExpressionContext> trees = new ConcurrentHashMap<>();
  private final RuleVersion rules;
  private final ZoneReader zoneReader;

  ExpressionParser(RuleVersion rules, ZoneReader zoneReader) {
    this.rules = rules;
    this.zoneReader = zoneReader;
  }

  ZoneReader getZoneReader() {
    return zoneReader;
  }

  /** Returns the rules by which the trees are resolved. */
  RuleVersion getRules() {
    return rules;
  }

  SqlParser.ExpressionContext parseExpression(Node.Scalar scalar) {
    return trees.computeIfAbsent(scalar.text(), _ -> parseText(scalar));
  }

  private SqlParser.ExpressionContext parseText(Node.Scalar scalar) {
    checkTokenCount(scalar);
    if (rules.isAtLeast(RuleVersion.V3)) {
      rejectComments(scalar);
    }
    SqlParser parser = new NestingLimitedParser(scalar);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    try {
      return parser.root().expression();
    } catch (ParseCancellationException exception) {
      Token token =
          exception.getCause() instanceof RecognitionException cause
              ? cause.getOffendingToken()
              : parser.getCurrentToken();
      throw ErrorCode.SYNTAX.createException(
          scalar.getPosition(token.getStartIndex()), describeError(scalar, token));
    }
  }

  /** Runs before the parser, which needs hundreds of bytes for each token. */
  private static void checkTokenCount(Node.Scalar scalar) {
    if (scalar.text().length() <= Limits.MAX_EXPRESSION_TOKENS) {
      return;
    }
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(scalar.text()));
    for (int count = 0; lexer.nextToken().getType() != Token.EOF; count++) {
      if (count == Limits.MAX_EXPRESSION_TOKENS) {
        throw ErrorCode.LIMIT_EXCEEDED.createException(
            scalar.position(),
            "the expression exceeds the limit of %d operands; use a lookup table, or split it over several map components"
                .formatted(Limits.MAX_EXPRESSION_NODES));
      }
    }
  }

  /** YAML joins the lines of most scalars, so an SQL comment would also remove the next lines. */
  private static void rejectComments(Node.Scalar scalar) {
    if (!scalar.text().contains("--")) {
      return;
    }
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(scalar.text()));
    for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
      if (token.getText().equals("-") && lexer.getInputStream().LA(1) == '-') {
        throw ErrorCode.SYNTAX.createException(
            scalar.getPosition(token.getStartIndex()),
            "an expression cannot contain the SQL comment '--'; use a YAML comment after the expression, or write '- -' for two minus signs");
      }
    }
  }

  private static String describeError(Node.Scalar scalar, Token token) {
    String expression = "the expression \"" + scalar.text().strip() + "\"";
    if (token.getType() == Token.EOF) {
      return expression
          + " is incomplete"
          + (scalar.plain()
              ? "; inside {...} or [...], put an expression that has a comma in double quotes"
              : "");
    }
    String hint =
        switch (token.getText()) {
          case "=" -> "; equality is written =";
          case "&", "|", "!" -> "; use AND, OR and NOT";
          case "'" -> "; the string has no closing quote";
          default -> "";
        };
    return "unexpected '" + token.getText() + "' in " + expression + hint;
  }

  private static final class NestingLimitedParser extends SqlParser {
    private final Position position;
    private int nesting;

    NestingLimitedParser(Node.Scalar scalar) {
      super(new CommonTokenStream(new SqlLexer(CharStreams.fromString(scalar.text()))));
      this.position = scalar.position();
    }

    @Override
    public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
      super.enterRule(context, state, ruleIndex);
      if (ruleIndex == RULE_expression && ++nesting > Limits.MAX_EXPRESSION_NESTING) {
        throw ErrorCode.LIMIT_EXCEEDED.createException(
            position,
            "the expression exceeds the limit of "
                + Limits.MAX_EXPRESSION_NESTING
                + " nesting levels; split it over several map components");
      }
    }

    @Override
    public void exitRule() {
      if (getContext().getRuleIndex() == RULE_expression) {
        nesting--;
      }
      super.exitRule();
    }
  }
}
