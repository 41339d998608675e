# The audit reported wrong outputs after an upgrade from 0.4.0

**Found by** the first run of `audit.py run --upgrade-from` on that release. Three promises were violated, and each unexpected row had a fraction of a millisecond in its time.

**Cause.** The checker rounded all times to milliseconds after any upgrade, as sources that earlier releases deployed do. Those of 0.4.0 keep microseconds (promise 34).

**Fix.** The history records whether the earlier release had microseconds, and the checker then compares exact times.

**Test.** The same history, checked again with that fact.
