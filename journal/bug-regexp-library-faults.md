# Three faults of RE2/J reached users

Independent model-run tests found them. RE2/J 1.8 is its latest release, so each is avoided here.

## Alternatives lost a case variant

`regexp-alternative-loses-case-variant`: `V[0-9]+|[Vv]isa` did not match `visa`. RE2/J stores `[Vv]` as `V` with a flag, and ignores that flag when it merges equal starts of alternatives.

| Option | Result |
|---|---|
| An empty group after every `\|` | Correct, but it slows every list of keywords, and changes the expressions of all such deployments |
| A patched copy of the library | Deployments of the rules V4 need the fault to reproduce their output, so there would be two copies |
| **The empty group only in a pattern that has both forms of one letter** | Chosen, from the rules V5 |

An independent test found that the rewritten pattern named another aggregate, so an unchanged file lost its state or was refused. Snapshots and comparisons now use the written pattern (`CorrectedExpressionTest`).

`RegexpCaseFoldingTest` compares 20,000 random patterns with `java.util.regex`.

## A range hung the analysis

`regexp-case-folded-range-hangs-analyze`: RE2/J follows a letter's case variants until it returns to the first. A search over all code points on JDK 25 found nine for which it never does, U+1C80 to U+1C88.
A pattern that ignores their case is refused, with the remedy. An independent test found that the first scan took `[\p{L}-’]` for a range, and refused it also in deployments of 0.4.0, whose nodes then exited. No range starts at a class now, and only the rules V5 check. Splitting the range instead would need another rewriting for negated classes.

## One event ended all ingest nodes

`regexp-stack-overflow-stops-ingest-nodes`: the matcher recurses once for each empty transition. Catching the error would let replicas differ. Refusing such patterns would not start a cluster that has already saved the event.
`DeepPatterns` evaluates a program of more than 2,048 instructions on a thread whose stack fits all of them. That costs a handover between threads for each distinct value, and nothing for other patterns.

**Tests** of the last two are rows of `ExpressionTest`.
