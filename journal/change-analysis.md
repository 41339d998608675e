# What a replacement may keep

## Problem

State is restored by name, and almost any state can be loaded into a component that has the same name. The result then looks complete and
is not: an hour's total of which half passed another filter, or an anti-join that never saw the match.

## Comparing meanings

Comparing text refuses a renamed filter, and misses a changed one upstream. `Definitions` gives each stream's rows and each field a value that
follows stateless components back to the sources, and stops at stateful ones, which are judged by themselves.

| Question | Decision |
|---|---|
| Is a constant part of the meaning? | In `where`, in an aggregate and in a key, yes. Elsewhere it is a parameter, like a lookup table |
| Does another `when` change the input of what reads the threshold? | No. Otherwise each new threshold of Pivara would need acceptance for the hold ledger |
| May a changed windowed component restart without acceptance? | No. Its open windows would never be emitted, which is a loss |
| May a new component without a window start empty? | Only by name. Its one window is all time |
| One option or two? | Two. After a changed filter, keeping the mixed window and skipping it are both reasonable |

The comparison walks records by reflection, so that a new setting counts by default. That was right for sliding windows and intervals, which
were added later and needed no code. It was wrong once: a custom component gained the release's rule version, and every upgrade was refused.

A threshold's feed drops rows below the bound of `max(x) >= c`, so its state depends on `c`. Planning without that filter would make Pivara's
`tested_cards` keep a group for every approved payment. A raised bound is proved harmless instead, and a lowered one is refused.

## Complete windows

| Option | Result |
|---|---|
| The engine drops output of partial windows | Needs the window in every output, keeps useless state, and the bound must survive in snapshots |
| A filter in the feed (chosen) | No engine code. The bound is plan data, and a later plan inherits it |

The first design let one event dated 2099 silence every later new component until that year, with only the dry run's date as a hint; the audit
objected. Skipping just the windows of such events would need a set of ranges in every producer's state, and their overlap rules for sliding and downstream
windows. The change is now refused, and `--accept` starts the component in the present. The leader applies that limit at the barrier, and only to the sources
that the operator has seen in the refusal, so an event that arrives after the check never makes a window partial in another source.

The bound is known only at the barrier, after the nodes have compiled the plan, so the plan holds the rule and `startAfter` the value. It must cover
the sealed time as well as the events, because a timer emits up to the seal. A component downstream of one that skips an hour must skip that
hour too, even if its own windows are seconds.

## The random test

`RandomChangeTest` edits random pipelines, accepts every risk, and compares with the new pipeline run from the start. Seed 365 of the first 1,000 found a
**wrong guess**: that a fold holds no rows. It collects them in lanes, so an aggregate that read one more field could not be restored.
More seeds found four more:

- A wait that becomes shorter, because an upstream component keeps a key or output is now held. Rows that waited at the barrier were then already closed.
- An inner join that goes from `none` to `order`. Its replicas had stored the same rows in different orders, and diverged.
- Another `order_by` of a `top`, which folds, and so did not count as sorted.
- A sliding aggregate of a source with an untimed seal. Its windows close, but the barrier knows no event time of that source.
