# After an upgrade, the first producer that returned made the others expire

Case: `upgrade-expires-silent-majority`. Found by an independent, model-run test of the fix of the [silent majority](bug-silent-majority.md).

## How it showed

One of five long-lived producers was restarted 25 s before the others. They expired, the window closed early, and their events got `WINDOW_SEALED`.

## Cause

Earlier releases did not store whether a member is established, and the missing field decoded to "not established".

## Fix

The stored field is inverted, so the members of an earlier release count as established. A former member still rejoins as a short session.

## Cost

The earlier records do not tell a long-lived member from a short session that had not yet expired. If such sessions are most of the members at the
upgrade, windows wait until an operator removes them, which is now an upgrade step. The layout is unchanged.

## Test

`UpgradedMemberTest`
