# A cursor of 0.1.0 can skip records after a restore

This known issue of release `b34eadf1` is open. Its expected failure is `released-cursor-skips-after-restore`.

A cursor of 0.1.0 holds a sink id, offsets and row counts. Take two cursors with equal offsets: one was read before a backup,
and the other after it, in a history that a restore abandoned and that the log has since grown past. Their bytes are equal, and
the restored disks hold no trace of the abandoned history. No check can accept the first and refuse the second.

| Option | Why it was not built |
|---|---|
| Refuse all cursors of 0.1.0 | Stored cursors must continue after an upgrade |
| Refuse those beyond the log ends at the upgrade | It misses a restore under 0.1.0 itself. After a crash those ends are known only once the shards have recomputed their output, together with new output |

The first record that a consumer reads gives it a cursor that names its history. `CursorHistoryTest` covers those.
