# A leader's failure on separate machines

The aim was a longest wait, swap included, of 0.65 of release 1.0.0's, at 60,000/s on the whole deployment. The simulator reaches
about 0.6 ([turns](turns.md), [change of epoch](change-of-epoch.md)). **Real machines do not yet.**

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
  1.8 without. A member took about 0.15 core more before the swap. The flags are not set, because their cost at capacity is unmeasured.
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
