# An upload took effect after its credential was revoked

Case: revoked-upload-is-saved, from an independent, model-run test of the clients.

A body that arrived 20 s after the revocation was saved, and the answer was 403. The gateway checked the credential before it read
the body and after the effect, but not between them.

It now checks after the body, after the wait for the producer's lock, after the session has opened, and before a commit. A write
that has taken effect reports that, instead of 403. The transfers of a revoked credential end within 30 s.

The cost is a few checks for each request. The test is `GatewayLimitsTest.savesNothingOfAnUploadThatEndsAfterTheRevocation`.
