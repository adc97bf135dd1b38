# The execution thread with a thousand banks

At 200,000/s from 1,000 banks and 100 million accounts, a block has about 2,700 transfers. Execution was busy for half of the time on a good member
and for all of it on a slow one, so a backlog drained slowly. Shares are of that thread's CPU time, on separate machines.

| Work | Share | Change |
|---|---|---|
| Setting a bit for each changed record and word | 15% | Changes are only listed. The snapshot's reader sets the words' bits, and hashing sets the records' in one loop |
| Each bank's feed digest, feed head and state | 14% | Hashed side by side, and while other cores begin on the accounts |
| Keeping old bytes for undoing | 6% | A balance is copied as one word, and four lists are reused in place of one |
| Freezing a snapshot | 4% | Its reader undoes the blocks that were executed ahead |
| The accounts' root | 18%, and waits for helpers | Each thread wakes one more, where execution woke seven |
| Fetching accounts into the cache | 11% | None |

**The freeze mattered more than its share.** All members freeze at one height, so the ledger stood for about 27 ms every 2 s. With 40,000 changes that are not final,
it took 38 to 92 ms of CPU on a busy machine, and now 2 to 6.

The rest was timed only together, on such blocks with up to nine ahead. The old and the new code ran side by side three times and gave the same commits. The machine
was far overloaded, so the elapsed times give only a ratio.

| For a block, ms | Before | After |
|---|---|---|
| The thread's CPU time | 5.2, 5.5, 4.7 | 3.8, 4.5, 4.0 |
| Elapsed, median | 16.1, 11.4, 11.9 | 10.8, 7.8, 9.6 |
| Elapsed, mean | 22.6, 15.8, 16.8 | 18.1, 12.7, 15.8 |

The aim was a half. The lists cost up to 25 MB of heap with 100 million accounts.

**A wrong guess.** The first profile blamed the words' bits alone, and moving them did not lower the CPU time. Two thirds of that share was the records' bits, on the line before.

**Not built: hashing in the background.** Another thread could hash the blocks that have no root, since a record that changes meanwhile is hashed again. A block
with a root would then take about 3 ms less, by arithmetic, for a tenth of a core more. But every rollback and every growth of the tree would have to wait for that thread, and a mistake there stops a node.
