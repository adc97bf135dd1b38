# A leader's failure on separate machines

The aim was a longest wait, swap included, of 0.65 of release 1.0.0's, at 60,000/s on the whole deployment. The simulator reaches
about 0.6 ([turns](turns.md), [change of epoch](change-of-epoch.md)). Real machines did not, until [early certificates](#the-runs-with-early-certificates) and compiled code that outlasts a swap.

All runs are single, with no wrong answer, on 24 shared virtual machines in four sites. Each cell is the median, the worst bank's p99
and the longest wait in ms. Rows between rules ran in turn on the same machines.

| Build | Leader | Result | The failure; the swap | Noise |
|---|---|---|---|---|
| `b78dd269` | killed | 68, 97, 188 | 142; 188 | A needless change for slowness cost 173 |
| `80fac96` | killed | 69, 113, 215 | 215; 194 | |
| `b78dd269` | 40 ms slow | 69, 98, 180 | | |
| `b78dd269` | frozen | 67, 100, 160 | 138; 160 | |
| | | | | |
| `9706fced`, no traps | killed, 40 s | 78, 136, 282 | 173; 282 | Three cores stolen from a member |
| `9706fced` | killed, 40 s | 87, 184, 324 | | From two members. Five changes for slowness |
| `80fac96` | frozen, 40 s | 81, 132, 286 | | |
| | | | | |
| `2e4c375f` | killed | 69, 98, 184 | 175; 184 | |
| `80fac96` | killed | 68, 97, 231 | 231; 198 | |
| `2e4c375f`, no traps | killed | 71, 95, 158 | 158; 156 | |
| `2e4c375f` | frozen | 68, 155, 280 | | Spikes of 200 throughout |
| `80fac96` | frozen | 70, 172, 308 | 308; 229 | Five cores stolen from a gateway machine |
| `2e4c375f` | killed | 70, 160, 320 | | The same |
| `80fac96` | killed | 67, 97, 213 | 213; 173 | |
| `2e4c375f`, no traps | killed | 67, 97, 148 | 146; 148 | |

## What it shows

- **The swap is now the longest wait.** Members take their new seats within about 40 ms, but the median stays high for 750 ms.
- **The compiler is the likely cause.** A process's first swap takes branches that compiled code had left out, so hot methods are thrown
  away. *No traps* is `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` on nodes and gateways. In the quieter runs it gave 0.68 and 0.70
  of the release's longest wait, against 0.79 and 0.88 without. After a swap the compiler threads took 0.4 to 0.7 cores with it and 0.7 to
  1.8 without. A member took about 0.15 core more before the swap. The flags became the default [later](#with-early-certificates).
  A warm-up that plays a view change and a swap is the other candidate.
- **Needless view changes ended** with [skipping in place of deposing](needless-view-changes.md): each of the five runs of `2e4c375f` had exactly one.
- **Other tenants decide the tail.** One machine with stolen cores doubles the worst bank's p99 in either build. Replacing such a machine helped for
  ten minutes or so. Sample the stolen time of every run.

## Calm, and at a million a second

The core alone, 30 s each, with four cores stolen from one gateway machine throughout:

| Build | Result |
|---|---|
| `55f151c`, turns | 78, 144, 230 |
| `80fac96` | 71, 134, 184 |
| `55f151c`, one leader for 55 s | 78, 158, 241 |
| `55f151c`, a plain limit of 3 s on a view | 74, 145, 192 |

That cannot tell turns from a plain limit. We took the 7 ms of median for a regression, but later pairs were within 3 ms, and one build drifted
from 68 to 78. A member does take 0.2 to 0.7 cores more, for no known reason.

At 1,000,000/s for 20 s, `79475931` had 108, 349, 416 and the release 90, 172, 222. Execution took 20 ms of the wait, so
[speculation](speculation.md) is the first suspect. The run also held a planned view change, which has since gone.

## With early certificates

Three single runs on 24 machines, with the leader killed, came before the changes below:

| Build | Result | The failure; the swap | Median in each quarter second after the swap |
|---|---|---|---|
| `405a80a0` | 41, 64.5, 172 | 154; 172 | 61, 58, 51, 50, 49, 49 |
| Later, with *no traps* as the default | 39.5, 57, 128 | 127; 127 | 55, 51, 48, 49, 46, 41 |
| The same, with a mark at each step | 40, 67, 130 | 130; 128 | 55, 51, 55, 48, 43, 44 |

### Where the time went

From the marks, in ms. Each span is on one machine's clock.

| The failure | | The swap, at its leader | |
|---|---|---|---|
| Silence, with 0.3 to 0.7 of lag | 31 | Executing the last block, cold | 6 |
| From a member's own doubt to f+1 | 1 to 18 | Signing its COMMIT, and the queue behind that | 9 |
| The NULLIFY's sync | 1.4 | Building the block ahead | 6 |
| From the opener's NULLIFY to a quorum's | 18 | From there to the handover | 9 |
| From there to its proposal, with the claim's sync | 12 | From taking its seat to the first block's FINALIZE | 16 |
| From there to its locked OUTCOME | 29 | **From there to a COMMIT, since no OUTCOME came** | 18 |

The rest is the transfer's gathering, its trip to a member and the answer's trip back.

### Each change by itself

The simulator has seven members in four sites, syncs of up to 2 ms, 2,000 transfers/s, no CPU time, and a leader that freezes.
Each cell is the median over nine seeds of the longest wait. A calm one is 41.

| | The failure | The swap | |
|---|---|---|---|
| Before | 110 | 94 | |
| A new epoch's first blocks are executed ahead | 110 | 83 | `54247edb` |
| And OUTCOMEs that the handover held back leave as it is logged | Not on its path | 79 | `e58ff31a` |
| And doubts travel while the silence runs out | 98 | Not on its path | `b8fd1ded` |

The last two rows are from one sweep, so the 4 ms may be partly chance.

**The first blocks of an epoch got no early certificate, by a bug.** The old epoch's void blocks are finalized like any other.
Speculation passes over heights that are final, and the new epoch uses those heights again.

**Notice of a silence** takes the doubts' trip out of the wait. The limit stays 30 ms, and a test holds that a pause of 27 deposes
nobody. The price is that the first member to see 30 ms now ends the view if two others saw 20, where it took three that saw 30.
A plain limit of 20 ms would gain as much, but depose every leader that pauses for 21.

**The compiler still threw code away.** With *no traps*, `-Xlog:deoptimization` showed four kinds left, among them the methods that
send and sort every message. A member's optimising compiler then took most of a core for two seconds.

| Kind | Cure |
|---|---|
| A branch names a class that is not initialized | The protocol's classes are initialized at the start: at most 0.33 CPU-seconds, on roomy hosts only |
| A branch holds a lambda that is not linked | Those on the swap's path moved to methods of their own. No test holds this |
| Guesses at types and nulls | `-XX:-UseTypeSpeculation` |
| The profile of a method handle's branch | `-Djava.lang.invoke.MethodHandle.PROFILE_GWT=false` |

In the 1.5 s around a first swap, on one machine and in one run each, a member had 19 to 23 deoptimizations before and none after, and the
gateways' JVM 10 and 1. Both runs were starved of CPU, the second more so, and less of its code may have been compiled. So that shows
no gain in waits, and the cures were not measured apart, nor was their cost at capacity. The block ahead is now also chosen by the code
that chooses every block (`7c1648c3`), with no figure of its own.

### Wrong guesses, and what is left

- **Closed connections are no earlier sign.** A killed member's sockets closed 20 to 40 ms after its view had ended.
- **NULLIFYs did not come in two waves.** The machines' clocks differ by tens of milliseconds.
- **Six members cost little.** The median was 45 in the noisy first run, but 41 against 39 in the next. The 6 s before a swap are a promise to
  operators, and stay.
- The opener's 12 ms hold one sync and a process's first opening. The claim could ride on the NULLIFY's sync, which changes the guard.
- A locked certificate is the first that a view or an epoch can have, and an epoch's votes wait for the handover. Each costs a trip or
  three, and needs the model changed first.
- One gateways' JVM stalled for 60 ms a third of a second after the swap. That is about when its banks fetch the new roster, but the cause is unknown.

## The runs with early certificates

All at 60,000/s on the whole deployment unless noted, with no wrong answer. Cells are as above. Rows between rules ran in turn.

| Build | Case | Result | Note |
|---|---|---|---|
| `1455d753`, step B alone | calm, 30 s | 48, 59, 79 | |
| `ea0f2f02`, and step C | calm, 30 s | 39, 51, 68 | So C is worth 9 ms of median and of p99. The release's calm median on these machines was 60 |
| | | | |
| `405a80a0` | killed | 41, 65, 173 | The failure cost 154, the swap 173 |
| `80fac96` | killed | 64, 83, 195 | |
| `45a408e6`, with no traps | killed | 39, 57, 128 | Both cost 128 |
| | | | |
| `6a9ba3f9`, with the changes above | killed | 42, 67, 129 | The failure 129, the swap 116 |
| `80fac96` | killed | 65, 93, 227 | |
| `6a9ba3f9` | killed | 41, 57, 115 | 115 and 109 |
| `80fac96` | killed | 66, 91, 233 | |
| `6a9ba3f9` | killed | 48, 78, 135 | 135 and 113. Up to 1.7 cores stolen from a member |
| `80fac96` | killed | No result | It did not finish in its time slot |
| `80fac96` | killed | 65, 120, 228 | Three cores stolen from a member and from a gateway machine |
| `6a9ba3f9` | killed | No result | Its check did not finish in the slot, with 3.4 cores stolen from the checking machine |

By the middle run of three, that is 0.65 of the release's median, 0.72 of its p99 and 0.56 of its longest wait. The goals of 38, 45 and 110 ms are missed.
The swap is no longer the worst moment. What is left of the p99 is the calm tail, 51 to 58 ms, which follows the slowest of the six signers.

The manual's other rows are single pairs. The slow, censoring and equivocating leaders and the stalls ran on `45a408e6`, the capacity on `56d24996`, and the
rest on `6a9ba3f9`. A first run of ours at uneven distances was also cut off in its check; the release's beside it gave 75, 120, 267. A leader that
loses power was not run, since the turn moves faster than that fault can be aimed.

**Capacity came back with [the peak](peak.md).** At 1,300,000/s, `45a408e6` gave 108, 212, 258 with two members standing aside, and collapsed to a p99 of 8.5 s when two
more were profiled; the release gave 90, 175, 206. Then `56d24996` gave 81, 137, 166 and the release 77, 136, 154.

**A member's CPU hardly fell on these machines,** though it did on [one machine](cpu.md). Of 1.9 cores in a profile, votes and ordering took 0.50, reading batches 0.40,
execution 0.34, the optimising compiler 0.21, the signing record 0.14 and results 0.13. Sealing adds 0.2 while it runs.

Neither a flooding bank nor all seven standbys catching up at once ended a view, in one run each on `6a9ba3f9`. The second run's check was cut off, so
it has only the members' logs to show for it.
