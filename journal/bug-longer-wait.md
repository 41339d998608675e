# A longer wait repeated output, or was refused

**Cases.** `longer-wait-repeats-sliding-windows`, `longer-wait-repeats-spilled-rows` and `longer-wait-refused`. An
independent, model-run test of replacements found it.

**Symptom.** Sliding windows were emitted again with other values, and spilled rows counted twice. A wait that grew from
a minute to an hour was refused as shorter.

**Cause.** The restore computed what had been released from the new terms. The analysis compared closing times for
equality.

**Fix.** A snapshot stores the released region with its spill files, and the progress of each input, which never
decreases afterwards. The analysis accepts closing times that are never ahead of the previous ones.

**Rejected.** A lower bound in memory only would be lost at the next restart.

**Cost.** New fields in the engine snapshot.

**Test.** `ChangedLogicTest`: `longerWaitRepeatsNoOutput`, `secondsContinueWhenTheyStartToWaitForTheirHour`.
