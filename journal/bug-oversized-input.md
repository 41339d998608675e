# Long names and keys stopped controllers and seal steps

Cases: `long-name-stops-controllers`, `oversized-seal-key-stops-all-steps`. Found by an independent, model-run test of the clients.

## How it showed

A producer name of 64 MiB ended two controllers. One sealed key of 9 MB, or nine of 1 MB, stopped the steps of every source, also after a restart.

## Cause

Input was accepted before it was known to fit the frames and the metadata changes that would carry it. Errors quoted whole names. Limits counted
intervals and not bytes, a page never split a block of 32 intervals, a step held a page of every source, and an oversized change was retried like a conflict.

## Fix

- The leader refuses a request above 16 MiB undecoded, shortens error texts, bounds stored inputs by bytes, and fails a call whose change is too large.
- An oversized message to a client closes that connection instead of ending the node.
- A sealed key has at most 1 MiB. Clients and ingest nodes check it.
- Ingest nodes keep at most 10 MiB of a log's unclosed marks. The check is in `MarkAdmission`, because `EntryValidator` also sees acknowledged entries.
- Pages, steps, reports and appends are split by bytes.

## Cost

A key above 1 MiB can be sealed only as part of a range. A larger key that an earlier release has acknowledged is not repaired.

## Test

`OversizedInputTest`
