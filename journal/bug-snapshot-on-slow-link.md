# A node behind a slow link never finished its metadata snapshot

**Found by** an independent model-run test. A worker that restarted behind 2 Mbit/s, with 2 MB of metadata, had received 28 MB after 120 s and had not joined.

**Cause.** A chunk had 256 KiB, and took a second. The follower asked for it again every 250 ms, and each copy was sent. Heartbeats queued behind the copies, so the follower changed its upstream, and started again at offset 0.
The [earlier fix](bug-metadata-relay-livelock.md) had covered only updates.

**Fix.** `SnapshotPacer` sizes each chunk for 200 ms of the link, from the previous chunk's round trip less that of the empty offer. It sends a chunk again only after two round trips. No message changes.
Small fixed chunks were rejected, because there is one for each round trip: 16 KiB at 300 ms would need 39 s for 2 MB.

**Cost.** A large snapshot takes two more round trips. The first chunk has 16 KiB, so a link below about 200 kbit/s still fails.

**Test.** `SlowSnapshotTest`. Five of its six links failed before.
