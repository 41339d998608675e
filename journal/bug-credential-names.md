# A revocation by name missed its credential

Cases: `revocation-by-name-misses-credential`. Found by an independent, model-run test of the clients.

## How it showed

`credentials revoke --name` reported success for a name that starts with `\` or `#`, and the credential still worked.

## Cause

Bouncy Castle's `addRDN` for a string interprets those characters, so the certificate held another name than the typed one.

## Fix

The name is passed as a `DERUTF8String`.

## Cost

A credential that was issued with such a name keeps the altered one. Revoke it by its file.

## Test

`TransportSecurityTest.credentialHoldsItsNameUnchanged`
