# A confirmation exceeded the frame limit and ended a node

Found by an independent, model-run test of the fix for [bursts of custom components](bug-custom-burst-fills-disks.md).

**Symptom.** `Confirmation needs a frame of 75336203 bytes` stopped a shard. The next message to the same peer threw the same exception, outside any shard, and ended the node.

**Cause.** The first message of a stream listed all unmatched rows of the log that the standby had in its heap. Their limit follows the heap, so several GiB reach 64 MiB without any fault of the disk.
`RemotePeer` then left the refused message in its buffer.

**Fix.** Beyond 524,288 unmatched rows a stream is partial, as it already was with rows on disk. A partial stream now lists none: the standby subtracts them from its pending rows itself.
`RemotePeer` removes a refused message and keeps the others.

**Cost.** A standby with that many unmatched rows starts a new stream at most once a second.

**Tests.** `ConfirmationSenderTest`, `TransportSecurityTest.oversizedMessageDoesNotAffectOtherMessages`.
