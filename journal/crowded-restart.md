# A power loss on crowded machines

The turns that this entry describes have since been [deleted](cheap-start.md).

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
on one machine cannot afford a snapshot each every 8 s. We could not tell which. [The fault runs](fault-run.md#the-last-runs-at-full-size) have the rest.
The ledger now [keeps seats apart](seat-placement.md) where it can. It cannot while a host is down and every other has a seat.

## The slow disk

On one imitated host, a cap of 18 MiB/s gave 35 s, and a bare quorum 13 to 14. A disk knows no priorities, so since `0e1baa1` a node
that is still loading while the ledger runs reads nothing until its host's gateways have opened. Gateways put off their id filter and
merges, and members their first snapshot. A second start-up cache with linked classes gained 8%, and we dropped it. A review found that
a gateway which never opened held up every later start on its host; its claim now ends after 15 s.

## Four cores

[Hosts made of one machine](fault-run.md) have half the cores, and are four fifths busy before any fault. The drill failed there,
so we kept its hosts and callers running and cut the power again and again, 20 to 30 s apart, sampling every thread. The machine's
speed drifted by a quarter within minutes: the same flags gave 7.5 s and later 12.5. Only large steps below mean anything.

| Step | Last bank, s |
|---|---|
| `b2e846a` | 12.6, 13.6 |
| Gateways use the serial collector | 10.9, 10.6, 10.3, 11.9, 12.3, 12.1 |
| The same without the optimising compiler | 10.9, 11.1 |
| Gateways use G1 | 12.0, 12.7, 11.3, 12.6 |
| G1, nodes with no seat start last, and a query moves on when its node is gone | 9.6, 10.0, 10.2; with two seats on a host, 9.4 |
| The same with less inlining; later quick compiling; both, which is `396ae54` | 8.2, 8.7; 7.8, 9.0; 9.2, 7.5, 12.5 |
| `396ae54` with one disk at 18 MiB/s | 10.5 |
| `396ae54` with two seats on a host | 11.8, 12.0 |
| Opening gateways ask only members, with two seats on one host; on two | 10.4; 15.7 |

**Niceness did almost nothing.** On this kernel a standby whose session had a niceness of 19 still took 26 to 54% of a core,
where a gateway at 0 took 55 to 70. We did not find out why. It cost 3 of a host's first 37 CPU-seconds, so the start command now holds
such a node back. The price is 9 s if its label is stale and the quorum needs it, which takes an outage in the middle of a swap and two
more members missing.

**The collector** was chosen for memory more than for time. Generational Shenandoah filled each gateway's 2.8 GB at 2,000
transfers a second, and thirty of them exhausted the machine. Under G1 they held 430 to 490 MB. The serial collector was perhaps
quicker, but its median pause on these hosts was 95 ms against 13.

**A gateway's start has no single cost.** Of its CPU, the quick compiler took a quarter, the main thread a fifth, HTTP an
eighth, and native libraries and its own loop a tenth each. The compiler's flags made gateways listen about 8% sooner, relative to the members
of the same run. We expected checking every old committee's keys to matter, and 90 keys took 50 ms.

**These trials flattered the result.** They said 9 to 10 s, and the unchanged drill then gave 11.7 to 16.3 and once 40.7, no better than
before. It has two seats on some host at every blackout, and our trials mostly had none. Those two load slowly and give way, which leaves a bare
quorum that needs the busiest hosts. We then logged every question of an opening gateway, and found two faults of its own:

- Its last seconds of history take two pages, since a node searches 8 MB of blocks for each. Every page went first to a standby, which was not up
  or not current. Each one tried cost a handshake, and a silent one half a second and then a whole. It now asks the members, and the last gateway
  wrote 1.8 s after the last one listened, where it had taken 3.5 to 3.8 (one run against two). Asking members alone was wrong,
  as `RetentionTest` showed: they may all have pruned a quiet bank's tail. After four attempts the archives are asked too. A review then found that the
  gateway stayed with one member, which could have trickled a batch each half second. Members now take turns.
- While there was no quorum, every member had timed out and was avoided for 2 s, except one that was still loading and so said no at once.
  The gateway asked that one twenty times a second while the others were ready. A no from the only quick member now forgives the rest.

The drill on `3e534f7`, with both fixes, still missed at every blackout: 12.4, 14.0, 15.6, 20.8, 13.6 and 15.1 s. So we cannot show that they
shortened it.

Not tried: one process for a host's gateways, native libraries unpacked in advance (about 5%), and a start command that takes less than its second.
Replay on a host with two seats takes five times as long as with one, and not twice. We suspect the starved optimising compiler.
