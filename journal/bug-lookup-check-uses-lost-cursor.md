# The simulation compared a lookup with a cursor of a lost history

**Found by** CI: `simulate --archive --seeds 32` at `f58a7cd4` reported a stale lookup.

**Cause.** The check was wrong. A restore had lost one marker of each log, and no record. The consumer correctly opened before those markers, but the simulated application stored its new cursor only at its first poll, 40 ms later.
A lookup in between took the old cursor for delivered, and required a second later that the table had reached it.

**Fix.** The application stores such a cursor when its consumer opens. The check itself is unchanged.

**Wrong guess:** that restored replicas reported the end of a log before they had computed it again up to the restore point. A guard against that changed nothing in this seed, and was not kept. Whether they can do so is not settled.
