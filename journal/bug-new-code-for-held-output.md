# Held output got a replacement's new code

An independent, model-run test of replacements found it (`new-jar-applies-to-held-output`).

**Symptom.** A threshold held an alert until its hour closed. The jar of the alert's reader was replaced without `--accept`, and the alert got the new fee.

**Cause.** A sort that starts with a sealed time applies its rows early and holds their output. The [check at the barrier](bug-new-code-for-waiting-records.md) saw only unapplied input.

**Fix.** Held output counts as waiting if a custom component is downstream of it. Other held output is final, so new code in the holding component itself cancels nothing.
A new state expiry uses the same check.

**Other places where rows wait.** The rows that a fold has postponed are applied by the old code before the checkpoint. A join's stored rows and a `top`'s candidates
yield results of a later record or of a close. The planner's rules for tables and expressions already covered held output.

**Cost.** Such a replacement needs a closed window or `--accept`.

**Test.** `ChangedJarTest.heldOutputCancelsTheSwitchUntilItsWindowCloses`.
