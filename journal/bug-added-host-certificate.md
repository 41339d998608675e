# A node on an added host served a certificate for other hosts

Found by an independent, model-run test of the operator's tools. Case: `added-gateway-fails-host-verification`.

**Symptom.** HTTP clients refused a gateway on a host that the first cluster file lacked, also after `sealflow credentials` had run again.

**Cause.** `node.pem` lists the hosts at the time of its issue, and was never issued again.

**Fix.** Where the authority is present, the command issues it again if a host is missing, with the same expiry.

**Cost.** None.

**Test.** `IssuedCertificatesTest`.
