# Opening a ledger from a very large file

**Problem.** The opening balances were one array with 20 bytes for each account, so no real ledger could have more than 100 million. Every node, and
each command that checks a backup or an audit, read that array whole, beside the state that it was building.

| Option | Why, or why not |
|---|---|
| Several arrays | Lifts the limit, but a billion accounts would take over 40 GB to sort. Not built |
| Demand a sorted file | The order is by the bank's index and then by number, which no export gives by itself |
| **Sort slices of a million on disk, and merge them** | Chosen. The file's form and digest stay the same |

`layout` with 100 million rows (2.6 GB; scattered 40-bit numbers, uneven balances, no order) took 136 s with `-Xmx256m`, in one run on a busy machine.
About 95 s of it is reading CSV on one thread. Its checks look across rows, and a ledger is founded once, so that was left.

The slices lie in the ledger's folder, since the temporary folder is often memory. They have no name, so a killed command leaves nothing.
Reading rows up to the limit of a billion would take a quarter of an hour, so a file that could have more has its lines counted first.

**The heap bound stays.** It is 3.7 times the opening state, which looked wasteful. But opening leaves are full, and each account opened inside one splits it.
The default 6 million new accounts can thus double the 6.25 million leaves of 100 million. A bound by real leaves would be 12.25 million against today's 13.25.
The remaining factor of 1.75 is the copy that a member takes for a whole snapshot.

**Test.** `OpeningTest`.
