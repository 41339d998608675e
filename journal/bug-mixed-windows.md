# A seal term mixed the windows of two streams

Found by an independent, model-run test of placement. Cases: `timer-gets-window-of-joined-input`, `shifted-join-delays-later-output`, `reported-wait-ignores-shift`.

**Symptom.** After a join on a shifted hour, a timer of 10:25 got the hour 11:00, and later output waited for the length of the shift. A report gave 1 day for a wait of 31.

**Cause.** A time field has a `window`, which describes the records, and a `closing`, which describes the wait. When records waited for another stream, the awaited field kept that stream's window.

**Fix.** `SealTerms.copyWindows` gives an awaited term the windows of the records that wait. Seal propagation uses it under rule version 3, and the report always.

**Cost.** Behind an inner join on a shifted window, the reported wait counts from the earlier record of a pair.

**Tests.** `AwaitedTermsTest`, `JoinedTimesTest.joinWithEarlierTotalsDoesNotDelayLaterComponents`.
