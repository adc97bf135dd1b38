# What is left of the wait on the reference deployment

The goal is a worst bank's p99 of 45 ms in the minute of a leader's failure, where the network takes 30. It is missed: separate machines give about 63.
We traced every batch on shared virtual machines, one for each member, with 30 banks on five more at 60,000/s. All times are in ms.

## Where it goes

A transfer first waits up to 6 ms for its batch. From the signing on, in one run:

| p50, p90, p99 | Calm | With six members |
|---|---|---|
| To the leader | 10.5, 11.4, 13.7 | 10.5, 11.9, 15.0 |
| In its pool | 2.1, 3.9, 6.0 | 1.9, 3.9, 6.2 |
| To the sixth OUTCOME, with 1.4 of execution beside a sync of 0.6 | 13.3, 15.4, 18.3 | **18.1, 24.9, 31.9** |
| Back, until the certificate is checked | 10.8, 12.4, 14.9 | 11.8, 14.7, 19.9 |
| The gateway's sync | 0.5, 1.1, 2.8 | 0.5, 1.5, 4.7 |
| In all | 37.1, 40.9, 45.6 | 41.6, 50.8, 59.8 |

The view change and the swap take about 200 ms of the 600 that a minute's p99 allows. Two other things set it:

- **The 8 s with six members,** in which the slowest must sign every certificate. Its machine here lost two cores to other tenants.
- **A gateway's machine.** In a later calm run, the banks on three quiet ones had a p99 of 46 to 49, and those on two that lost 0.4 and 1.5 cores had 75 and 60.

## What we tried

In that later run all processes changed variant together every 0.7 s, so each variant met the same noise for about 5 s. Cells are the whole wait on the three quiet machines.

| Variant | Medians | p99s | Verdict |
|---|---|---|---|
| As built | 35.9, 39.2, 36.9 | 47.9, 48.8, 46.1 | |
| The accounts' root is hashed after the OUTCOME | 36.9, 38.4, 36.1 | 48.5, 48.2, 44.9 | The sixth OUTCOME comes 0.9 sooner. That does not pay for [a new proof in every verifier](ordering-queue.md#the-accounts-root-stays-on-the-answers-path) |
| A block every 4 ms, whenever batches come | 38.3, 39.3, 37.1 | 47.7, 47.8, 45.1 | Within the noise |
| And a batch every 4 ms | 37.4, 38.5, 37.2 | 47.7, 47.3, 46.7 | No gain for half as many batches again |
| A batch every 3 ms | 36.4, 38.0, 37.2 | 51.7, 50.2, 46.3 | Worse |

On one crowded machine without 512-bit vectors, the late root gained more: 1.3 at the sixth OUTCOME's median, and 2.5 at its p90. Hashing so small a block on several cores gained nothing.

**Locking on every block while a member is missing** needed no experiment, since every third block is one. With six members those had a p95 of 53.2 and a p99 of 57.7, and the
others 54.2 and 60.5. It would also give the slowest member half as many votes again, so we left it.

**OUTCOMEs before COMMITs** was built. Three older blocks' COMMITs rode in front of the OUTCOME that callers wanted, for each bank of a thread. On one very busy machine, by the same
method, the way back fell from 11.5 to 11.2 at the median and from 15.5 to 14.4 at the p90, and the sync's p90 from 2.3 to 1.8. Checking the first OUTCOMEs before the sixth has come gained 0.1.

**Moving busy loops off their shared thread sooner** was our first guess, and gained nothing. Never moving them took the p99 of the way back from 27 to 21. A very large bank still needs its own thread, so a loop's load is
now averaged over half a second. That middle way was not timed.

## Snapshots do not starve the signing record

With a disk for each member, a vote's sync had a median, p99 and longest of 0.6, 3.2 and 7.6 while a whole snapshot was written, 0.6, 5.5 and 10.8 beside one of changes, and 0.6, 3.7 and 33 otherwise.
No segment was sealed in that run, and members that share a disk were not looked at.
