# Readers stayed on a server that answered just within their timeout

**Found by** the simulator, with other seeds of `SlowServerTest`.

**Symptom.** With a server at 5% of its speed, its readers were 12 to 18 s behind after 30 s, in 5 of 18 seeds. The others gave 1.1 to 2.3 s.

**Cause.** The server's answers took about as long as the timeout of 640 ms. Readers left it as silent and returned at its next answer, and each change discarded the measurement that would have found it slow.

**Fix.** A server that times out twice within 5 s is avoided like a slow one. Those five seeds now give 2.6 to 5.4 s, and the others are unchanged. Counting the 5 s from the end of an avoidance changed nothing.

**Test.** `SlowServerTest.staysAwayFromAServerThatTimesOutRepeatedly`.
