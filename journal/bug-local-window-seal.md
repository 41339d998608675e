# A seal in the middle of a local day refused events of that day

Found by an independent, model-run test of placement. Case: `local-day-seal-not-rounded`.

**Symptom.** With `seal: [day]` for a New York day, a seal before 20:00 made an event of 19:00 late, although its day was open.

**Cause.** Clients rounded a seal to a multiple of one number. For local or shifted windows that was a divisor of their boundaries, as small as 1 s.

**Fix.** `SealSpec` carries the window's mapping, with the stored zone rules. Producers, `produce`, the operator's seal and the controller's use of its clock all round through `SealSpec.roundDown`. A deployment gets the mapping with its next version.

**What failed.** The first move of `TimeMapping` into a module that clients have did not compile: those modules target Java 17. The second kept its package, which made the protocol depend on the model.

**Cost.** The metadata and the wire format have one more field, of some kilobytes for a source with a zone.

**Test.** `LocalWindowSealTest`.
