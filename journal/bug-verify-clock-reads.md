# `verify` missed clock reads through `Calendar` and method references

Found by an independent, model-run test of the core. Case: `verify-misses-clock-reads`.

**Symptom.** A component that emits `Calendar.getInstance().get(YEAR)`, or calls `LocalDate::now`, passed.

**Cause.** The class loader rewrote a list of direct calls. The list lacked calendars, and method handles were not examined.

**Fix.** `ClockCalls` also covers calendars, ticking clocks and `InstantSource`. A reference to a clock method is redirected to a generated method with the same replacement.

**Limit.** A read by reflection, or inside other JDK code, is still not seen.

**Cost.** None.

**Test.** `VerifierTest.quickPassFindsAShortCounterexample`, with four more planted components.
