# Revoking `node.pem` left its distributed copies valid

Case: `reissued-node-credential-escapes-revocation`. Found by an independent, model-run test of the fix for [added hosts](bug-added-host-certificate.md).

## How it showed

After a host was added, the documented replacement of `node.pem` reported a revocation, but a retired machine's copy still worked.

## Cause

`sealflow credentials` overwrote the file with a certificate of another serial number, and a revocation named only that one. `rotate --finish` did the same.

## Fix

The new certificate lists the serial numbers of its predecessors as URIs among its alternative names, and `credentials revoke` includes them.
Reusing the serial number would be simpler, but X.509 requires it to be unique for an issuer.

## Cost

About 60 bytes of certificate for each predecessor. The first fix missed `admin.pem` and a repeated `rotate`; now every credential that overwrites a file lists its predecessors.

## Test

`IssuedCertificatesTest`
