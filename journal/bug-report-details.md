# The report had an empty source name, a wrong warning and an incomplete search

Found by an independent, model-run test of the report.

| Symptom | Cause | Fix |
|---|---|---|
| The search found no output such as `card_velocity.signals` | It listed only components and sources | It lists streams too, and selects their component |
| A `top` with `NEVER_FINAL` waited for "the seals of  " | A final path awaits partitions, of which there were none | The sentence names the sources of the prefix |
| No `LARGE_BUFFER` for `order_by: [hour, x]` | Any time field counted as releasing rows early | Only one finer than an hour does |
| `LARGE_BUFFER` for a `top` | The rule did not know that a `top` keeps only its first rows | A `top` is exempt |

`PlanDetailsTest` expected the false warning for a `top`. It now expects it for a `deduplicate` with the same order.

**Cost.** None.

**Tests.** `HtmlReportBrowserTest`; `AwaitedTermsTest.warnsOnlyIfAnHourOfInputWaits` and `reasonOfAResultThatIsNeverFinalNamesItsSource`.
