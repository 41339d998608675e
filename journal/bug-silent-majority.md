# Producers expired while most members were silent

Cases: `finished-member-disables-majority-rule`, `leader-change-expires-silent-majority`. Found by an independent, model-run check of client histories; a model-run review added the pending expiry.

## How it showed

An outage expired healthy producers. Their windows closed early, and their next events got `WINDOW_SEALED`.

## Cause

A silent member that had sealed everything counted as reachable. A new leader guessed who was established from the times of joins, and took
long-lived members for short sessions. An expiry that waited for its log to close stayed queued when the majority fell silent.

## Fix

Silent finished members count on neither side. The leader stores in the producer's record that it is established; ageing joins by the clock would
make dead short sessions a majority. A queued expiry is withdrawn when its member is heard or the majority is silent.

## Cost

One metadata change for each undeclared member that outlasts its timeout, and a new stored field. If all other members have finished and disconnected, the last one
no longer expires; the stall alarm names it. `ProducerSetTest` expected that expiry, and now lets the finished member outlive the other.

## Test

`SilentMajorityTest`
