# Where a member's CPU goes

The aim was 0.7 of release 3.0.0's CPU with 30 banks, and room to spare on eight cores with 1,000. **The first is missed.** On separate
machines at 60,000/s, 3.0.0 took 1.69 cores in one run, and this release 1.26 and 1.30 in two later ones, or about 0.76. Those runs were not in
turn, and the machines' speed varies. With 1,000 banks, 13 members and 200,000/s a member takes 3.5 to 3.8 cores.

## The roofline at the national load

The shares are from profiles of those members, with 18,000 batches and 76 blocks a second. *Least* is arithmetic for a core that is not shared.

| Work | Each second | Least cores | Measured share |
|---|---|---|---|
| Batches' signatures | 18,000 at 30 µs | 0.55 | 26% |
| Reading and hashing batches | 18,000 frames at 5 µs, and 11 MB | 0.15 | 9% |
| Results | 1.2 frames a batch at 5 µs | 0.1 | 14% |
| The accounts' tree | About 1.5 million nodes at 60 ns, and a miss of the cache for each | 0.2 | 14% |
| Applying and sealing blocks | 200,000 transfers at 0.7 µs | 0.15 | 11% |
| Ordering | 2,000 votes checked, and each batch pooled and dropped | 0.1 | 15% |
| Storage, snapshots, evidence and the collector | 17 MB, written twice | 0.1 | 11% |

So a member is at about 2.7 times a roofline of 1.35 cores. Much of that is the machines: the same library takes 50 µs for a
signature there. Apart from signatures, no method has 5% of the profile.

## Signatures

Of a check's time, 95% is inside the library's curve arithmetic.

| Option | Verdict |
|---|---|
| Each batch is checked by only some members | Every quorum must hold an honest checker, so 9 of 13 check it. That saves 8% of a member. But the others would vote for, relay and blame a leader for batches that may be forged. Not built |
| Trust the bank's TLS connection | A gateway's key could then pay, and only the payment key may |
| Check only a bank's last batch in a block | Most banks have one, and the check would move from arrival to the vote |
| One equation for many signatures, or tables for each key | Both need [curve arithmetic of our own](watcher-cost.md#cheaper-signatures), and the first another validity rule. Tables would about close the gap to 0.7 |

## What was changed

[Frames](frames-of-small-banks.md) were the largest part. In the census they took a member from 3.46 cores to 3.12, and in the profiles results fell from 18% to 14%.

| Change | By itself |
|---|---|
| `Writer` fills an array, not a `ByteBuffer` | Encoding a bank's state took 63 ns, and takes 27. The flags that keep compiled code through a view change had nearly doubled it |
| A changed word's bit is set with 255 others | From 2.8% of a member to 1.9% |
| The pool skips lookups that must fail | No gain shows: 0.6% and then 0.5%. The misses of the cache remain |
| A member's holdings are updated only for banks that moved | They took 0.8%. Not timed since |
| Sealing reads a frame once for all small banks, not once for each | With 99 banks in a frame, 0.069 cores at 200,000/s became 0.029. With 1,000 banks it had cost nearly three times the packing |
| A block is split once among the readers of its feeds | On a saturated machine, questions about history took 0.2 of each member's cores. Not timed since |

Sealing begins only after a gigabyte of blocks, so runs of a minute had nearly hidden its cost. The profile also showed 4% in the
bounds checks of vector hashing, but turning those off changed nothing.

Seven members with 1,000 banks on their own connections at 60,000/s do not fit one machine of 32 cores. Three runs each before and after
the changes to frames were all saturated, with medians of 0.4 to 3.8 s, and decide nothing.
