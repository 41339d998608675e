# An upgraded deployment kept the wrong results of its release

**Cases.** `upgrade-keeps-seal-timing-faults`. An independent, model-run test of upgrades found it.

**Symptom.** After an upgrade, new input still got two totals for one day, no hold and a wrong rate, and the status was
healthy.

**Cause.** A deployment keeps its rules, so that committed output replays. Nothing moved it to the corrected ones, and
the analysis refused one of the corrected waits as shorter.

**Fix.** Each new leader plans a deployment of earlier rules again, without running custom code. If a component would
wait or sort differently and nothing is refused, it starts the replacement itself (`RuleUpgrader`), and repeats a
cancelled one at growing intervals. The status has a problem until then, with the reason. A sorted input may gain the
close of its partition as a condition; the first step releases inherited rows that this closes.

**Rejected.** New rules at the restart would change replayed output. Switching every deployment would pause pipelines
whose results are right.

**Cost.** One pause after the upgrade. A `latest` join changes from arrival order to event time without a command, so
the setting `rule_upgrade: manual` leaves time to edit the file. Corrections that change no wait or order were
[added later](bug-upgrade-compares-only-timing.md).

**Test.** `RuleUpgradeTest`. `ReleasedDataTest` compares with the old results, and therefore uses `manual`.
