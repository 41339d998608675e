# The restarted import of a deleted topic joined its removed producers again

**Case.** `old-import-rejoins-after-removal`, from an independent, model-run test of the client fixes.

**Symptom.** The old import restarted while [the import of the recreated topic](bug-kafka-producer-names.md) removed its names. They were members without a timeout again, and no window closed. Nothing was lost.

**Cause.** An import checks a member only after opening it, which normally changes no membership. After a removal between description and opening, the opening joined.

**Fix.** These names are opened with `requiresMembership`. The leader refuses that call if the name is no member or its removal is pending. The next start checks the name before it opens it.

**Rejected.** Checking each description is not enough: a member's last sequence number is only a lower bound there, and an empty partition has none.

**Cost.** A new component of `JoinSource` and `ProducerOptions`. An import that starts during `producers remove` of one of its names can fail once.

**Test.** `RequiredMembershipTest`. It covers the client and the controllers; only the case above has exercised the race in the import.
