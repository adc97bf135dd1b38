# One bank's hung thread held up the other banks of its process

**Known** since the gateways of a process came to [share a thread](../cpu.md).

**Cause.** Up to eight gateways ran their loops on the thread of their shared connections, and a loop reads its index from disk.

**Fix.** Where gateways share connections, each loop has a thread of its own. A lone gateway stays on the sockets' thread. [A later design](../hosting-banks.md#loops) does without those threads.

**Test.** `BanksApartTest`.

**Cost.** `bench --via http` at 60,000/s for 15 s, with seven members, thirty banks and 1.5 million accounts on a quiet 32-core machine, three runs of each in turn:

| | Median, ms | Worst bank's p99, ms |
|---|---|---|
| Before | 35.8, 28.1, 19.9 | 124, 90, 67 |
| After | 35.4, 30.5, 22.7 | 124, 129, 87 |

The runs drift by more than they differ, but in two pairs of three the later build is slower.

## A wiped gateway with no backup

It still cannot pay until it has rebuilt. To sign an id it must know that the bank has never used it. Only the bank's chain says so, since the ledger's state holds no ids and members accept one twice.
So whoever has lost every index must read that chain, or risk paying twice. A bank with a second gateway or a backup does not wait. Making the nodes keep the ids would be another ledger rule, and a state that grows without bound.
