# The figures of 4.0.0

They are of `2a2f7d66`. Later commits fix answers and stalls, and were not timed. Each cell is the median, the worst bank's p99 and the longest wait in ms, in the order of the runs.
[The manual](../docs/performance.md) has the machines, and its last table is of `abb96447`.

**Three runs of each were planned, and fewer survive.** The results stayed on the machines, which expired before the later ones were copied. The national runs with a liar and
for ten minutes were lost so, as were those of messages and of the upgrade. Copy each result as it comes.

## The reference deployment, in turn

| The leader is killed at 60,000/s | Waits | A member's cores |
|---|---|---|
| 4.0.0 | 39, **79**, 132; 39, **72**, 179 | 1.42, 1.56 |
| 3.0.0, `34e722cc` | 40, **80**, 130; 40, **69**, 129 | 1.78, 1.87 |
| The baseline, `d9a3a21` | 60, **76**, 196 | 2.06 |
| The Fabric-X orderer, `94281160` | Before the kill, medians of 118 to 145 at four clients, and 400 and more at the fifth. Over the minute, medians of 22 to 23 s and a p99 of 26 s | 2.71 |

The worst bank's p99 is no better than 3.0.0's. That of all banks was 59 and 55 ms, against 62 and 59, and the baseline's 74.

The orderer had seven parties on the members' machines, one shard, and both leading roles in the party that was killed. Seven transactions had not arrived 20 s after the load.
Of three settings tried, batches of 10 ms with a sequence gap of 100 did best. With a gap of 10, which suits one machine, it fell seconds behind. An expert may do better.
It only orders, and here took unsigned transactions from clients that verified nothing. It carries any payload and grows by shards, which Meridian does not.
Meridian also checks signatures, executes, removes duplicates and certifies each outcome.

## The national deployment

| A site goes dark | Waits |
|---|---|
| `abb96447`, on other machines | 113, 206, 327; 114, 198, 335 |
| 4.0.0 | 113, 193, 304, with no view change; 121, 226, 343; 118, 418, 606 |

The last run is not explained. Its cut lifted waits to 560 ms, two newcomers then voted over 100 ms late, and a second view ended `out_of_turn`.
The [changes for noisy members](noisy-members.md) lie between the two builds, and are not ruled out: their gains show only in the simulator.

## Wrong guesses

These single runs were on noisier machines, where the worst p99 followed the CPU that a gateway's machine lost.

- **Locking on every third block raises the median with six members.** It stayed near 44 ms.
- **Eight banks are too many for one thread.** With two, the median was 47 ms for 45, and gateways took more CPU.
- **Cores that never sleep lose less to other tenants.** With a spinner of idle priority on each, the loss fell from 1.2 cores to 0.4, and the median rose from 45 to 52 ms.
