# Audit runs

## Up to release 25aab069

At `7b9157f9`, every check of `audit.py run --rate 1000` holds after an upgrade from a crashed 0.1.0 (seed 4101), and with `--replace` from a stopped `b34eadf1` (seed 4102).
With `--faults overlapping`, from a crashed `b34eadf1` (seed 4103), `retries` **fails**: one of 5,872 retried events got `OUTCOME_UNKNOWN`, although the checker expects it to be comparable. The other checks hold.

Shortly before `8bc32f59`, `audit.py run --replace --rate 1500 --seed 2701`, upgraded from `b34eadf1` after a crash, had 70 faults, 18 replacements and 348,136 saved events. Every check
holds. Of 14,123 retried events, 1,239 got `OUTCOME_UNKNOWN`, because `b34eadf1` had stored no checksum that their retry covers. None of 6,155 changed retries was acknowledged.

At the earlier commits below, every check held. Local runs shared a busy 32-core machine. A fault counts once even if it hits several nodes.
The product at 36f4750d differs from ff324d5b only in how a removed controller joins again.

| Run | Commit | Seed | Saved events |
|---|---|---|---|
| `check_rate.py`: 200,000 events/s, 66 failed nodes, 7 replacements | ff324d5b | 16301 | 48,000,000 |
| `audit.py run --faults overlapping --replace --rate 2000`, upgraded from 0.1.0 after a crash: 37 faults, 11 replacements | ff324d5b | 16302 | 396,698 |
| `record_rate.py` and `audit.py record --replace --rate 3000` on 11 two-core machines: a power loss of all; each zone cut off for 35 s, while machines of other zones lose power; 2 and 8 replacements | ff324d5b | 16401, 16402 | 38,000,000 and 387,434 |
| `audit.py run --replace --rate 2000`: 64 faults, 18 replacements | ff324d5b | 16304 | 436,302 |
| The other directed checks, except scrubbing | ff324d5b | 16305 | |
| `audit.py run --faults overlapping --replace --rate 1500`: 36 faults, 13 replacements. It detected the 15 planted faults | 36f4750d | 16203 | 242,083 |
| `audit.py run --rate 2000`, upgraded from 0.1.0 after a stop: 59 faults | 36f4750d | 16204 | 269,318 |
| The same two recordings on 11 machines: three power losses of all; one-way cuts; lost, duplicated and reordered packets; a zone's disks erased; all controllers isolated | 1909ed7c | 16101, 16102 | 60,000,000 and 529,526 |
| `check_scrubbing` | 1c2056dc | 16006 | |

## The unexplained retry of seed 4103

It was a fault of the checker, which assumed that `b34eadf1` always logs the checksums of a producer's first 16 events. That release does so only if it
has logged none, and this producer had retried after its third event. The first guess, a session that was replaced too early, was wrong.
