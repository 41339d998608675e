# A rolling upgrade from 0.4.0 changed the default time zone of a deployed jar

An independent model-run test found this before the release.

**Symptom.** On hosts in New York, the first upgraded worker computed another hour, and in the end all replicas stopped.

**Cause.** `ProcessDefaults` and the removal of `setDefault` calls were written while V4 was unreleased, and applied to V4.

**Fix.** Both start with V5. A V4 jar that sets a default finds it again after a callback of V5 has run in its process. The switch of corrected rules covers the jars that use a class which may read the defaults.
That list need not be complete: a jar that it misses keeps the behavior that it had.

**Test.** `ProcessDefaultsTest.jarOfReleaseWithoutProcessDefaultsKeepsWhatItHasSet`.
