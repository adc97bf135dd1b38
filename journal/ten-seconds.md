# Ten seconds after a blackout

**No run of the six-core drill has yet kept the 10 s in all rounds.** None with these changes had an idle machine.

All runs are `blackout --together --cores-per-host 6 --gateways 2 --banks 10 --rate 20000`, on six cores of a 32-core Intel Xeon virtual machine. Its other cores ran the callers and
other work, which slowed the six: the same start-up code, a member's main thread, took from 0.41 to 0.73 CPU-seconds. The tables give that figure as the *yardstick*.

## Where the time went

Six cores give 60 CPU-seconds in 10 s. These are the first 12 s of `a428febb`, sampled with `perf`, by when half the members had their state. The yardstick was 0.58.

| CPU-seconds | A member, of 7 | A gateway, of 2 | A standby, of 2 | The host |
|---|---|---|---|---|
| The snapshot | 1.8, of which 0.4 in the SHA instructions | | | 12.4 |
| The optimising compiler | 1.1 | 1.1 | 0.7 | 11.2 |
| The quick compiler | 0.8 | 1.0 | 0.7 | 9.1 |
| The JVM, classes, native libraries and settings | 0.8 | 0.8 | 0.8 | 8.6 |
| The ledger's sockets, with what runs on them | 0.8 | 1.3 | 0.4 | 8.8 |
| HTTP: callers that could not be served | | 2.0 | | 3.9 |
| The witness | 0.35 | 0.06 | 0.26 | 3.1 |
| The signing record and its spare files | 0.3 | | 0.1 | 2.4 |
| The collector | 0.3 | 0.1 | 0.04 | 2.4 |
| Replay so far; opening the banks' indexes | 0.1 | 0.3 | | 1.4 |
| The start command, and idle cores until it has launched | | | | 2.4 |
| **In all, with the rest** | **7.0** | **6.9** | **3.3** | **72** |

The kernel, page faults included, had 0.4 of a member's 7.0. The heap is touched only later. Once the gateways wrote, another 3 to 7 s passed before a new payment got through the backlog.

## What changed

| Change | Reason | Gain by itself, in single runs |
|---|---|---|
| The optimising compiler's thresholds are twenty times higher for a process's first 20 s (`LateOptimising`) | It compiled code that never runs again, and hashing waited in its queue | That compiler: 1.1 to 0.4 in a member, 1.0 to 0.2 in a gateway |
| Hashing and unpacking are exempt, and their threads wait for the compiler | Otherwise the higher thresholds slow the load | The load: 1.2 to 1.06, beside the next row |
| One thread reads a large snapshot's first 128 chunks | Six threads ran interpreted code, and left the compilers a seventh of the process's share | The load: 1.8 to 1.2 |
| Large arrays wait unparsed while their bank opens, and then start one, two, four at a time (`SlowStart`) | Cold code took the whole backlog at once | From the last opening to the last bank's payment: 1.0 to 1.2 s, then 0.3 s |
| [Late receipts count](bugs/late-receipts-never-open.md) | A gateway that was half a second behind never opened | Shown in the simulator |

The JVM has no interface for changing a threshold. A compiler directive can be withdrawn, but as we know HotSpot, a method that it has once excluded stays so; we did not try it. An ordinary user
cannot give a thread its priority back. So `JvmNumbers` writes the four numbers in place, through the tables that HotSpot exports for profilers, and only where it finds the launcher's value.
[Higher thresholds for good](warm-soon.md) double the waits of the following minutes.

| Build | Yardstick | Last bank, s | Waits normal after, s |
|---|---|---|---|
| `a428febb` | 0.57 | 17.0, 22.5 | Not between the rounds |
| The first three changes | 0.55 | 10.6, 11.7, 11.3 | 17, 16, 9 |
| And the slow start, with the economies ending after 8 to 10 s | 0.65 | 10.3, 13.0, 21.9 | Not between the rounds |
| All five | 0.73 | 16.6, 20.3, 34.6 | Not between the rounds |
| All five, `ad5d63a3` | 0.60 | 11.5, 12.8, 11.8 | Only after the last round, in 16 |

The third and fourth rows ended with unfinished transfers, and no run had a wrong answer. A slow start feeds itself: the backlog is not gone by the next kill, which leaves more to replay,
and the standbys begin to load after 12 s whether or not banks pay.

## What failed, or was not built

- **Checking a snapshot's parts at first use.** The certified parts are chunks of 16,384 accounts, about 920 here. The first 2,000 transfers of a replay touch 99% of them, so nothing would be put off. Finer parts need the
  tree's inner hashes on disk, which is a new format, and the directory of leaves still reads every leaf. This is arithmetic.
- **Refusing callers at their heads.** A caller that hears at once sends again at once, and its body must be decrypted each time. So a large write is held for 1.5 s first.
- **Later quick compiling** saved 0.25 in that compiler and cost as much in the interpreter.
- **Compiling in the foreground,** for all methods, gained nothing.
- **Standbys at a session niceness of 19** still took 1.3 CPU-seconds each, and the rest of their start then fell into the backlog: 9.0 and 13.6 s.
- **The class archive unverified and at a fixed address** made processes listen about 0.7 s sooner. It gives up the check for damage and the random placement, so it was not kept.

## Seven hosts of four cores

The default drill does not keep the 10 s either. These runs had a 32-core AMD EPYC virtual machine to themselves, in the order of the rows. They used the drill's own layout, load and rounds, from a
script that also sampled the CPU for 10 s after each restart. No answer was wrong or unfinished.

| The optimising compiler's thresholds | Last bank in each round, s | Its CPU-seconds by then: a member, a gateway | Seconds that the 32 cores waited for their host |
|---|---|---|---|
| Raised for 20 s | 8.1, 9.4, 10.4 | 0.7 to 1.0, 0.2 to 0.3 | 73 |
| The usual ones | 9.6, 10.5, 9.4 | 1.8 to 2.0, 0.9 to 1.0 | 106 |
| Raised for 20 s | 8.2, 11.4, 9.0 | 0.7 to 1.1, up to 0.3 | 135 |
| The usual ones | 21.1, 9.9, 10.6 | 1.8 to 3.9, 1.0 to 2.4 | 209 |

So `JvmNumbers` stays: without it the median round took 10.2 s against 9.2, though the host also withheld more. The round of 21.1 s is not explained.

**A backoff that outlasted the outage** is gone from all four rows. A gateway's opening follows on batches that the members finalize from their journals, and the pull for those waited for up to 1 s
because pulls had failed during the outage. Those failures are now forgotten once the ledger shows a batch to fetch. In ten simulated blackouts, the last gateway wrote up to 1,096 ms after the first new
block before, and within 400 ms now. `BlackoutTest.theFailuresOfTheOutageDoNotDelayAnOpener` holds that. It was not timed by itself on real processes.

**Why the backlog lasts.** In the 10 s after the last bank's first payment, the cores were full. Of a host's 40 CPU-seconds its member took about 12, its gateways 17, and its standby 8 to 11, since that
loads and catches up just then. The cold ledger certified about 85,000 transfers a second, of which 60,000 were new. An outage of 12 s leaves 720,000, which that surplus needs about 29 s for. The drill kills
again after 18 s, so only its last round drains, in 20 to 25 s and with the load ending meanwhile. The compiler's thresholds made no clear difference to this.

**Not built.**

- *A standby that waits for the backlog* would free a quarter of the host. It would also leave a failed seat empty for that much longer.
- *The restart check before the state is loaded* can gain at most the check's wait of 0.2 s. It would let a key be fenced before the roster is known, which needs the model first.
- *A cheaper start on a host of its own,* without the vector module and with the heap touched later, does not touch this drill, whose hosts are shared.
- *A state that is mapped and hashed at first use* needs a new format. Members here had their state 1.2 to 2.6 s after they listened, at the median.

## The fault run

`short-chaos` ran twice on the six cores, counted from the start command, at a load average of about 100. Both missed, with three of six banks back after 10.7 to 12.4 s. The members had their seats after 5 to 6 s.
Most of the rest went into openings: a bank's two gateways both found no writer and both opened, and the loser took 1 to 3 s to learn of it. So that run still counts from when the processes listen.

## `up` after `down`

It is [not slower than 4.0.0](cost-of-5.0.0.md) on six cores with a million accounts. That release took 15.1, 14.6 and 14.2 s, `a428febb` 13.7, 14.6 and 14.8, and the first three changes 10.3, 12.1 and 10.0.
The builds ran one after the other. The [suspected wait](quorum-first.md) for the horizon does not arise on a ledger that was founded with the newer rules. 15 million accounts were not timed again.

## Cost

On a shared host, code that runs once a block is optimised up to 20 s later. In a gateway's first 15 s without a quorum, an array of over 16 KiB gets 503 `starting`, and no answer for each transfer.
The one-thread beginning of a load has no test of its own.
