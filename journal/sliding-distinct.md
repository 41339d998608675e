# Distinct counts in sliding windows

## Problem

A value was stored in each of its windows. With 24 hours every minute, 20,000 events need up to 29 million entries, and ended three workers of 1 GiB.

## Options

| Option | Outcome |
|---|---|
| Evict the windows | Not measured. It still costs 1,440 insertions for each event |
| The first and last pane of each value in each window length, with two counters for each pane | Not built. It creates panes without records, and cannot continue stored windows exactly |
| Values by pane, and for each value the number of the current window's panes that have it | Chosen. The same case takes 19 s, with the cluster's start and stop |

A step that closes only some keys reads the values of all keys. So up to eight panes, values stay stored by window; that bound is an estimate. A `float64` sum in the same component still needs whole windows.

The two paths can order `errors` differently, so deployments of earlier rules keep the old one until they are replaced. State converts in both directions.

## A wrong guess

Replicas diverged in 5 of 30 seeds of the new test. Values of closed groups in skipped windows were suspected, and the counts are now rebuilt after a gap, but that changed nothing. The test had changed the logic without settling the state, which a real replacement does.
