# Proposals first, and a lock on every third block

A trace of a busy machine showed a proposal waiting up to 36 ms (p99) on the ordering loop, behind votes on older blocks. No bank waits
for those while three trips work, and the sixth of seven members sets a bank's median.

| Option | Verdict |
|---|---|
| An urgent queue in the loop | It goes round the fair mailbox, so a liar's proposals starve all votes. Each kind of loop would need it |
| **The mailbox hurries the proposal's sender** | Its messages keep their order, and it gets at most 32 votes ahead of its share. The simulator has the same mailbox |
| **Other blocks' NOTARIZEs wait 18 ms** | They are then no news. This only delays messages, which the models' network already does |
| Drop those votes | A block whose successor fails would then never be locked |

Simulated: seven members, four sites, 0.5 ms syncs, one seed. "Busy" charges 300 µs for a check. Times are in ms.

| | Neither | Proposals first | Every third | Both |
|---|---|---|---|---|
| Worst bank's p50, p99 with free CPU | 36.6, 40.0 | 36.3, 39.9 | 36.6, 40.0 | 36.5, 40.0 |
| Busy | 39.7, 44.9 | 38.8, 43.1 | 39.2, 44.0 | 38.3, 42.0 |
| Two members down | 47.7, 51.1 | 47.6, 51.2 | 47.6, 51.2 | 47.5, 51.1 |
| Votes for a block | 14 | 14 | 9.3 | 9.3 |
| From a proposal to its fifth COMMIT, which reads wait for | 32.0 | 32.0 | 38.0 | 38.0 |
| The same when idle | 31.9 | 31.9 | 32.0 | 32.0 |

On the national sites it saves only 13% of the votes. The likely cause is that the far members often count as late.

Real processes on one machine of 32 cores, in turn: `sites reference --rate 60000 --seconds 15 --fault kill`, after 10 s of warm-up.
The host withheld two to five cores from the second pair.

| | Medians | Worst bank's p99 | A member's cores |
|---|---|---|---|
| Before | 65, 89, 61 | 279, 313, 216 | 2.50, 2.11, 2.35 |
| Both | 61, 68, 49 | 235, 328, 214 | 2.29, 2.21, 2.27 |

The median gains in each pair. The p99 of so short and cold a run, with a failure and a swap in it, shows nothing, and the CPU hardly moves.

## The accounts' root stays on the answer's path

`bench-ledger --accounts 100000000 --skew 0`, without 512-bit vectors, one run:

| Transfers in a block | p50, p99 | Capacity | CPU for each |
|---|---|---|---|
| 900, each block with a root | 3.6, 4.8 ms | 247,000/s | 8.3 µs |
| 1,200, where blocks share a root | 1.4, 7.4 ms | 417,000/s | 5.8 µs |

The guess was that 7.7 µs a transfer makes 200,000/s too much for one thread. But a block every 6 ms then holds 1,200, so most have no root, and other cores
share the hashing. The worst rate is about 150,000/s, where the root takes perhaps 2.5 ms of each answer.

To move it, a commit would name the root of the height before, hashed once the OUTCOME has left. That is a new rule of the ledger and a new
proof for every verifier, reads would wait one more block, and a balance could not be proved against its own early certificate. It saves no CPU, and was not built.
