# A power loss on crowded machines

## The problem

The [fault run](fault-run.md#thirty-minutes-on-separate-machines) cut the power of seven 8-core machines that each held
a member, a standby and four or five gateways, and service took 14 to 21 s where 10 are promised. We rebuilt that
layout without its watchers, with 15 million accounts and the same callers at 60,000/s, and got 13.6 s.

Each thread's CPU time showed where they went. The machines were saturated for ten seconds, and on a slow one the CPU-seconds were:

| Process | In all | Compilers | Needed before service |
|---|---|---|---|
| Five gateways | 36 | 19 | Their start, about a third |
| The member | 13 | 3 | Most |
| The standby | 9 | 3 | None |
| The start command | 3 | 1 | The first third |

Linux shares the CPU between sessions, so the member, which everyone was waiting for, got a seventh of its machine.

## What changed

Seconds run from the start command until the last of 30 banks has a new certificate. The machines' speed drifts, and a
member has from 1,000 to 6,000 blocks to replay, so steps of under a second are within the noise. A *kill* also drops
the data's files from the page cache, and in the fourth and fifth rows all other files too.

| Step | Seconds | Fault |
|---|---|---|
| Before, until the last gateway wrote | 13.6 | Power loss |
| The optimising compiler waits longer in gateways, and no heap is touched; likewise | 10.3 | Power loss |
| Gateways and standbys give way, every JVM's compiler waits, and start-up is trimmed | 8.8 | Power loss |
| An opening passes quickly over nodes that are loading; with vector hashing, and without | 10.0, 8.7; 7.5 to 8.5 | Kill |
| A cold leader gets more time, and a standby loads last | 7.0 to 8.4; 7.4 | Kill; power loss |
| The snapshot is read ahead, and an opening is resent without backing off | 7.3, 6.3, 5.8 | Power loss |
| Gateways give way further | 6.2 to 6.8 | Kill |
| Gateways get their share back by the clock | 6.9, 5.9 | Kill |
| Snapshots are packed. Swaps have put two seats on each of two machines | 8.2 | Power loss |

**Giving way.** An ordinary user cannot take a thread's niceness back, which is why standbys had always run at a
member's priority. A session's can be taken back, so each process sets its own, for 15 s at most. Whether a node gives way follows from
its stored handovers and not from its name, because swaps move the seats.

**The compiler.** Start-up code passes the optimising compiler's usual counts, and the one thread that it has on a crowded
host then reached SHA-256 half a second late. With higher counts, five gateways spent 0.7 CPU-seconds there in their first
six seconds, and not 8 in their first ten. Raising the quick compiler's counts too changed nothing that we could see.

**Start-up.** A class-loading log showed Netty stretching an empty password for each TLS key, setting up all of
BouncyCastle to read one PEM file, and starting the flight recorder. The JDK built a table for P-256 to make one key.
The start command asked every process over TLS whether it listened, ten times a second, and now waits for a file.

**The disk.** Once the CPU was free, loading ran at the disk's 150 to 190 MB/s, and the disk had been idle for the two
seconds before. With the disk capped at 80 MiB/s, a member had its state after 8.4 s without reading ahead.

By accident a cap of 66 MiB/s then stayed on a machine with two seats, and they had their state after 14 s. The fault run has such
a case, with four seats on two machines at 80 MiB/s, so reading less was the only cure. Keeping just the bytes in which an
account differs from its neighbour shrank the snapshot from 255 to 75 MB, and that case now takes 8.3 and 9.0 s. Most
balances here still have their opening value, and random ones of four bytes should take about 110 MB. We did not try a
general compressor: the JDK's would run every 16 s on a member's cores, and any other is one more native library to unpack.

**The last two seconds** lay between the quorum and the last bank. A gateway waited half a second after each node that
declined to show its chain. It then sent its opening to members that were still loading and dropped it, and by the time
they could take it, it resent only once a second.

**Cold leaders.** Each restart deposed two to four honest leaders, mostly as stalled or withholding, since a timeout of
100 ms does not cover code that runs for the first time. A member now allows half a second more, which fades over its first
15 s of voting. A leader that has sent no heartbeat yet gets none of it, and nearly all the changes that remain in the logs
pass over members that are still loading. The price is that a faulty leader lasts that much longer in those seconds.

## Wrong guesses

- **Putting vector hashing off** until 12 s after the start stopped the ledger for 2 s just as it began, on all members
  at once. We take the cause to be its code falling back to the interpreter under load. Starting it at once made loading
  take 3.3 s and not 1.8. Members and standbys on crowded hosts now do without it, which costs each a tenth of a core.
- **Holding the standby's loading back** gained nothing that we could measure beside its low priority. We kept it for the disk, which has no
  such priority. A standby on a crowded host is now ready 8 to 17 s after a total power loss, and not 5 to 15.
- **Skipping the snapshot's hashing** looked like the largest item, at 3 to 6 CPU-seconds. Once the compiler was free it was 0.6.
- More compiler threads, and fewer collector threads with earlier tenuring, were within the noise in one run each.

## Where it ends

To find the slack, we started everything on four of each machine's eight cores.

| A gateway's niceness, where a member has 0 | Quorum, s | Last bank, s |
|---|---|---|
| 5 until it has opened (one run, with two seats on one machine) | 10.2 | 14.6 |
| 10 until 2 s after it has opened | 5 to 7 | 10.9 to 13.4 |
| 10 for 4 s and 5 until 7 s (chosen) | About 5 | 9.8 to 10.7 |

The member on the slowest machine is not needed, but that machine's gateways are, which is why they must get their share back
before they can know anything. So half the CPU is the limit. What remains is about 3.5 CPU-seconds for each gateway and 9 for
the member, a third of it in the compilers. One process for all of a host's banks would save most of the former.

One run missed for another reason. Of the five members that loaded in time, one had been down for four minutes and had
to catch up first, so service took 13.8 s. The other two sat on the capped disk, before snapshots were packed. We did not repeat it.

## What the fault run added

Our runs had minutes of history and few swaps. The fault run on `f49c4eb` had both, and its four blackouts took 9.3, 10.5, 9.4
and 10.6 s. Each miss was a slow machine on which swaps had put two seats.

| Change | Reason | Seed 1's first two blackouts |
|---|---|---|
| None | | 9.3 and 10.5 s |
| A member that is still loading gives way once a quorum votes without it (`8227690`) | Two seats replayed for 3.7 s after the quorum had formed, while their machine's gateways starved | 9.7 and 10.4 s |
| Members take a snapshot every 8 s, and not every 16 (`e9e123c`) | Replay was 3 to 4 s of a seat's start. Packed snapshots still write fewer bytes than before | 8.6 and 7.6 s |

The first change alone gained nothing that these runs show, because the quorum itself formed late. We kept it, since the
second was measured on top of it. Giving gateways more weight beside two seats was rejected on paper: in the first blackout
the quorum needs both seats.

**It was not enough.** The next two blackouts of that run took 13.2 and 13.9 s, where `f49c4eb` had taken 9.4 and 10.6. By then the
ledger made 40 blocks a second and not 130. Either the machines had become slower, as others did in that hour, or two seats
on one machine cannot afford a snapshot each every 8 s. We could not tell which. [The fault runs](../docs/chaos.md#results) have the rest.
Untried: telling the ledger which nodes share a machine, so that swaps keep seats apart, and one process for a host's gateways.
