# The audit and a concurrent test could get the same ports

**Found by** a model-run review of the tests that CI runs at once. No CI failure is known to have this cause.

**Cause.** `LoopbackPorts` reserves a block of ports by binding its first port. The audit chose ports from the same range, and only checked that they were unbound at that moment. It could take the ports of a test whose nodes were starting, and a test could take those of the audit's killed nodes.
With the audit's random choice forced into a block that a JVM had reserved, both got the same 28 ports. A JVM could also reserve the audit's block.

**Fix.** `audit/ports.py` reserves the same blocks in the same way. The forced run then shares no port, and the JVM's reservation fails. A separate range would have left collisions between concurrent audits.

**Test.** None in CI, where one that reserves many blocks would disturb the others. Every audit uses the code.
