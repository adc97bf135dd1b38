# What a small bank's batch costs its gateway process

## The problem

In the national deployment 970 banks send about one transfer to a batch. On separate machines a process with 118 of them took 3 to 4
cores for 2,500 batches a second, while the largest bank's 50,000 transfers took 0.7.

## The roofline

By arithmetic, for one batch to seven members, among 2,400 a second in 200 blocks, in µs:

| | Own connections | 32 banks to a connection |
|---|---|---|
| One signature | 20 | 20 |
| Its part of a block's 11 checks, and of one sync | 45 | 45 |
| 7 frames out at 15, and 14 in at 6. Shared, a packet has two or three | 190 | 80 |
| Decoding 21 statements, and one proof | 25 | 25 |
| In all | 280 | 170 |

**It is not reached.** With feeds and the idle costs counted in, a transfer still takes about 1.2 ms below, where it took 1.5.

## What each change gained

250 banks in one process that saw 8 processors, seven members and a standby, 3,000/s in shares by rank, and every feed read each 400 ms.
Two such clusters ran side by side, on 16 cores each of an otherwise quiet virtual machine. One run of 14 s each after 22 s of warm-up, so
differences under 0.15 of a core mean nothing, and the p99 is rough.

| Each row adds to the one above | SDK, own connections: cores | Median; p99, ms | HTTP, shared: cores | Median; p99 | Threads | Files |
|---|---|---|---|---|---|---|
| Before | 4.53 | 36; 308 | 4.73 | 40; 345 | 610 | 8,022 |
| One witness for the process | 3.97 | 35; 113 | 4.03 | 35; 121 | 616 | 7,751 |
| Only the first member's proof is hashed; HTTP parties borrow threads | 3.76 | 35; 239 | 3.78 | 35; 100 | 139 | 7,897 |
| Short runs of ids are logged | 3.76 | 29; 191 | 3.74 | 29; 86 | 122 | 5,865 |
| Hashes, keys and signatures compare without method handles | 3.76 | 27; 99 | 3.70 | 29; 78 | 122 | 5,724 |
| Groups of 32, which share the lane for questions too | 3.63 | 26; 244 | Sampled at the wrong time | 23; 61 | 133 | 3,136 |

The method handles were 4% of a profile on other machines, and removing them shows no gain here. Much of that was probably the cache miss,
which now lands elsewhere.

## The witnesses

Each bank filed, judged and kept the same statements, on the thread of its payments: a fifth of the profile, and most of the collector's work.

| Option | Why not, or why |
|---|---|
| The first bank to get a statement files it | A result and a view are inferred from f+1 statements, which would lie in different witnesses |
| One bank's witness serves all | If that bank hangs, closes or loses its key, all evidence goes with it |
| One witness, and none for each bank | A halt would cross threads, and stored proofs belong to a bank's folder |
| **One keeps the statements. Each bank's own checks and stores proofs, and halts it** | Chosen: `WitnessPool`. A lone gateway and the simulator take the same path |

A repeat is dropped only if it comes from the same sender. Otherwise a standby that is being passed over for forgeries could show a member's statement first, and so hide it.
Banks that follow different committees after a fork get different witnesses.

Reading that code showed two bursts at a swap, whose gain was counted in the simulator and not timed. Every gateway sent each newcomer its last 8,192 digests, which
is up to 400 MB from 1,000 banks. Digests that all members have acknowledged are now dropped. And every node sent every gateway each COMMIT that ended the epoch, which the handover brings anyway.

## The index

A paying bank made a table file every 4 s: three syncs, a merge and an upload for 60 ids. Flushing each minute would make 970 banks fetch a minute of chain after a blackout.
So a run under 1,024 ids goes to RocksDB's write-ahead log, with one sync. Long runs still skip the log, so a short one first waits for the long one's file. Without
that a crash could keep the marker and lose ids below it.

## Packets

A floor's poll was sent twice across the national distances: once more at 50 ms, or when nine members had answered and the highest had nobody to vouch for it.
A member counted 1,900 polls a second for 1,000 pages. Among over 64 banks a feed now waits for the farthest members. Other reads do not, since it costs up to 100 ms while a member is down.

Not built: slower pings on idle lanes of a paying bank (7% of its packets by arithmetic, for a new frame), and one poll for all banks of a process.

An idle gateway in a group of over eight signs on a tick of about an eighth of its quickest wait, at most 12 ms, so that neighbours share packets. Its gain has not been timed by itself.

Beside one bank with 50,000/s, 200 small ones with 3,200/s had a median of 8.9 ms and a p99 of 34, against 7.7 and 23 alone. The large bank had 12.7 and 48. That was one run each, with four members on 16 cores. A run with a flood did not end within its 100 s, and gave no figure.

`up --banks 1000` with its 54 nodes served after 44 s on 32 cores, in 25 GB (one run).

## What is left

The profile is flat: the kernel and TLS take about 40% with own connections, assembling certificates 7%, and ticks 4%. Taking a neighbour's finished certificate would save about 3%.
A process with own connections that is given too few cores still falls seconds behind, since pings, polls and ticks do not shrink with larger batches.
