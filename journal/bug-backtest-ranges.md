# Backtests: the first window, copied objects and future events

Each was found by an independent model-run test.

## The window that contains `--from` was emitted in part

`backtest-emits-partial-first-window`: New York's day had the total 500 instead of 2400, because `--from` only filtered the events. A warning would have left the wrong row in the file.
A backtest now plans the pipeline as a replacement that resets every component at `--from`, so the rules of the first complete window apply, also downstream and for sliding windows.
Nothing is omitted if the archive has no earlier event, or with `--seal-all`. State without a sealed window still starts empty.

Test: `BacktestTest.emitsOnlyTheWindowsThatAreCompleteAfterFrom`. Two earlier assertions had required the partial window; one now passes `--seal-all`.

## An object that was copied again stayed missing

The cluster copied the entries of a missing object under `logs/` for restores, while the source's history kept naming the lost key.
That copy could not serve backtests: it overlaps intact objects, and the page that names the key may be closed. The history now maps the key to an exact copy under the same prefix, which expires with the page.
Entries that were already truncated are recorded as missing times. This needs feature level 5. An object that only backtests need is still not checked, because the cluster could not replace it.

Test: `SourceHistoryTest.missingObjectIsReplacedByEachOfItsEntriesOnce`.

## One future-dated event blocked every later range

Expired events were summarized by their greatest time, so one of the year 2062 made all ranges up to then look incomplete. The bounds of objects were no help, since one object held both years.
The uploader now keeps the times that are over a minute ahead of its clock as separate ranges, and pages and the history merge those into at most eight, at the narrowest gaps. It decodes a column only for a batch with both kinds.
Objects from before feature level 5, and events that were truncated before the archive was set, still count with their maximum.

Test: `SourceHistoryTest.expiredFutureEventsLeaveTheTimesBetweenThemComplete`.

## Windows of another time were emitted in part

If the backtest sealed an ended source on another time than the cluster, `--from` omitted events but no window. An omitted event can belong to any window of that time, so none closes now without `--seal-all`, as was already so with `--to`.

Test: `BacktestTest.fromLeavesTheWindowsOfAnotherTimeOpen`.

## A backtest used the zone rules of its own JDK

With another time zone database, the deployed pipeline got other local windows. The jar with the stored rules then differed too, so the backtest ignored the cluster's skips and the deployed rule version.
It now takes the archived rules of each zone, and the archived jars if only their zone rules differ. This costs one more planning if the rules differ.

Tests: `BacktestTest.usesTheDeployedRulesOfATimeZone` and `BacktestSkipTest.skipsApplyIfOnlyTheZoneRulesOfTheJarsDiffer`.

**Open.** An independent model-run test showed that the file is first analyzed with the local rules. If only those have clock changes, the backtest refuses a deployed duration over days with `UNEVEN_WINDOW`. No fix was attempted (`BacktestTest.knownBugLocalZoneRulesRefuseTheDeployedPipeline`).
