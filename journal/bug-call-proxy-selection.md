# A call timed out although the client reached a follower

Found by an independent, model-run test of the [forwarding](bug-partitioned-leader.md). Case: `call-proxy-selection-times-out`.

**Symptom.** With five controllers, a client reached only one follower and then only another. Its next call could take more than 30 s.

**Cause.** A random follower replaced the failed proxy, and each wrong choice cost a rotation through the silent controllers.

**Fix.** After the first proxy has timed out, each call goes through all followers.

**Cost.** The leader gets a copy from each reachable follower until the direct link answers.

**Test.** `CallRouterTest`.
