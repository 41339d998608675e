# An SQL comment was evaluated as two minus signs

Found by an independent, model-run test of the connectors. Case: `sql-comment-is-evaluated`.

**Symptom.** `amount_cents > 10000 -- 100.00` had the bound 10100, and a term that was commented out was still added.

**Cause.** The grammar has no token for `--`, and accepts any run of signs.

**Fix.** Under rule version 3, `ExpressionParser` refuses `--` outside strings. A deployed file keeps its meaning, because its output must replay. `/*` was a syntax error already.

**Rejected.** Ignoring the comment, as SQL does. YAML joins the lines of a plain or folded scalar, so the comment would silently remove all later lines of the expression.

**Cost.** `--x` must be written `- -x`.

**Test.** `ExpressionTest.refusesACommentUnlessTheExpressionIsDeployed`.
