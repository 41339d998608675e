# The size and layout of the manual

**Problem.** The user's pages had 44,000 words, the internals 17,500 and the changelog 6,400 (`wc -w`). Each fix had added a sentence where it happened to apply, so a newcomer met
rare cases before the terms that they use. An operator's remedies were spread over three pages of internals.

| Kind of text | Where it went |
|---|---|
| Option tables | Deleted where `--help` has the same |
| Periods, shares and thresholds of heuristics | Deleted. They are named constants in the code |
| Tests behind each promise, and failure scenarios | [The journal](promise-evidence.md) |
| Measurement tables on ten pages | One line each in the benchmarks page, and [the rest](feature-measurements.md) in the journal |
| Phases of a switch, the state store, and the proofs behind a skip | The internals |
| Terms, limits and remedies | The new pages on concepts, limits and troubleshooting |
| Changelog rows without an upgrade step | One short list for each release |

**What failed.** The first rewrite had 23,900 words, but had dropped about 100 limits and formats with the repetition. Comparing each page with its predecessor, and listing the identifiers that no page or `--help`
still had, brought them back for 1,400 words. A word count alone does not show such a loss.

**Result.** 26,000 words for users, 9,900 of internals and 2,700 in the changelog. Following the pages literally found one fault: the example project's test needs Maven on JDK 25, which its page did not say.
