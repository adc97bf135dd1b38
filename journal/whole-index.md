# An index that is known to be whole

Paying exactly once rests on a gateway's index of ids. Release 4.0.0 trusted it at once and counted it later, and three ways were found to make it pay twice: [a cut list of files](bugs/cut-index.md), [a copy onto another](bugs/copied-index.md) and [a cut behind a horizon](bugs/horizon-hides-a-cut.md). In each a summary came back from RocksDB's write-ahead log and stood for table files that were gone, or were another index's.

## The options

| Option | Cures | Why not |
|---|---|---|
| Wait for the count | The first only | The counts agree in the other two, and a terabyte takes hours |
| A sum of the ids' hashes in the summary | All three | The same hours, at every start |
| Bind each record of the log to the files before it | All three | It is a second list of files, to be kept right beside RocksDB's |
| **No log** | All three | Chosen |

Without a log a summary lies in the same table file as its run. RocksDB's list names each file by a random number, and a file's checksums depend on the file, so a foreign or older file does not open. A list that is cut gives an earlier state, whole. This is how 3.0.0 wrote. The one gap that reading RocksDB's format showed is that it passes over zeros in the midst of its list, so `RocksLogs` calls those damage.

## What 4.0.0 left

Each write now puts a second copy of the summary under a key that 4.0.0 ignores. If the two differ, an earlier release wrote last, also after a return to it or through a stray log. The index is then read in full before its first use: its ids must have the summary's count, and their hashes under its salt must have the sum of the log of hashes. A restored backup passes through the same door.

That cannot clear an index from which a horizon has dropped ids. After such a loss 4.0.0 drops the returned ids again, counts them as forgotten twice, and trims the gap out of the log of hashes. Every number then agrees. Reading only the end of the chain would not do either, since the lost run may be old and hold ids without a time. So that index is rebuilt, or restored from a backup of this release. It is kept aside until the new one reaches as far.

## Cost

- A bank that pays slowly again makes a table file every 4 s. [The log had gained](small-bank-cost.md) no measurable CPU, 6 ms of the median, and 2,000 of 7,900 open files among 250 banks. That was not measured again.
- The first start reads the whole index, and the bank is closed at that gateway meanwhile.
- A bank whose horizon has dropped ids reads its chain once.

## Tests

`Harms` cuts, flips, zeroes, deletes and swaps each file of a folder from a seed, and copies older and foreign folders onto it. `WholeIndexTest` does that to indexes of both releases and of each after the other, with and without a horizon. With the check of old indexes taken out, three of its six seeds and all its cases of old damage fail. The same harms found [two faults](bugs/foreign-and-dropped-tables.md) in the indexes of holds and days.

The saved filter could also outlive its place: one that was built under a higher floor lacks ids that an older copy of the index still answers for. It now carries its floor (`SweeperTest`).
