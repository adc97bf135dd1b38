# The state tree

## The problem

Every commit carries a root over 15 million balances, about 250 times a second, on 54 nodes. A read must be able to prove
that an account does not exist. Banks choose their account numbers, so they may be sparse or hostile. And a node must
hand its whole state to another, in pieces that can be checked one by one, without stopping.

## The shape

| Option | Absence | Why not, or why |
|---|---|---|
| A sparse Merkle tree over hashed keys, like the [Jellyfish tree](https://docs.rs/aptos-jellyfish-merkle/0.2.2/aptos_jellyfish_merkle/) | An empty subtree | A leaf and at least one inner node for each account: over 900 MB of hashes alone, by arithmetic. Not built |
| A dense array in order of opening, with a keyed hash index | None | Our first plan. A prototype took 374 MB plus 40 for its tree. Order of opening says nothing about what is missing |
| The same, with each record linked to the next higher key, like [Aztec's indexed tree](https://docs.aztec.network/aztec/concepts/advanced/storage/indexed_merkle_tree) | The record before the gap | Half as much again for each record, and an ordered index beside the hash index to find that record. Not built |
| **A dense array of sorted leaves, each answering for a range of one bank's numbers** | The leaf whose range has the number | Chosen: about 305 MB in all |

It is the indexed tree's idea applied to leaves of 16 accounts. One kind of proof serves for presence and absence. The
directory from numbers to leaves has a sixteenth of the entries, so it can be a sorted structure (first two arrays, now a B+ tree): no hash function to
attack, no secret key, and little to rebuild after loading. A leaf has the same bytes in memory, in a chunk and in a
proof, so nothing is encoded before it is hashed.

The price is that a balance proof shows up to 15 other accounts. They are always the same bank's.

A full leaf splits in half, except that a number above all its accounts starts a new leaf, which keeps ordinary numbering
dense. That new leaf must take the whole gap above the old one's last account. If it began at the new number, a bank
that opens accounts in descending order would get a leaf for each. `AccountTableTest` tries seven orders.

## Children to a node, and accounts to a leaf

All six variants ran at the same time on a machine with a load average of 90, on one thread each, with uniform traffic
over 15 million accounts. Compare the rows with each other only. Times are medians for a whole block, in ms.

| Children, accounts | Memory, MB | 250 transfers | 6,000 | 50,000 |
|---|---|---|---|---|
| 2, 16 | 321 | 3.2 | 42 | 191 |
| **4, 16** | 308 | 2.3 | 33 | 173 |
| 8, 16 | 296 | 2.0 | 31 | 164 |
| 4, 8 | 443 | 2.3 | 33 | 193 |
| 4, 32 | 277 | 2.2 | 35 | 189 |
| 4, 16, without prefetching | 300 | 2.6 | 41 | 212 |

Eight children are 5 to 12% faster, which is within that machine's noise, but need 49 siblings in a proof where four need
30. Leaves of 32 would double what a proof reveals.

## Where the time went

We expected hashing to be all that mattered, with 0.15 µs to apply a transfer. Once hashing ran on eight threads, the one
thread that applies was the limit: the first version managed 994,000 transfers/s in blocks of 50,000. A lookup is a chain
of cache misses, and with small pages in a virtual machine each also misses the TLB.

| Step | Blocks of 50,000, transfers/s |
|---|---|
| First version | 994,000 |
| Search for 128 keys in step, then touch their leaves in one short loop | 1,146,000 to 1,192,000 |
| Do those searches on the other threads | 1,362,000 |
| The same with huge pages (and the parallel collector, since ZGC had none on that kernel) | 1,646,000 |

These are single runs at a load average of about 5. We then moved the search within the leaf to the other threads too.
The machine was too busy by then to show whether that helped: two pairs of runs differed by more than the change.

What the other threads find is only a hint, checked against the account's number when it is used. So opening an account
in the middle of a block needs no special case, and the number of threads cannot change a result.

[execution.md](execution.md) and [state-roots.md](state-roots.md) carry on from here.

## Snapshots

Copy-on-write pages were the obvious way. But uniform traffic reaches every page within moments, so each snapshot would
copy the whole state on the execution thread and leave it as garbage. Instead, a snapshot keeps the old 272 bytes of a
leaf when it first changes, and only until that leaf's chunk has been read. Freezing took 0.05 to 0.3 ms, for 150
million accounts too, and blocks ran 10 to 30% slower while a snapshot lay unread. The cost is that a chunk can be read
only once, so nodes serve snapshots from disk.

The first freeze in a process took 7 ms, most likely for loading classes and linking lambdas.

Above a million transfers a second that reasoning fails: a large part of the leaves changes before it is read, and each
costs execution a lock and an allocation. One sequential copy of all 255 MB on another thread takes 35 to 66 ms. We
timed the 3 million transfers after a freeze, three times each way on five cores of two machines, with no disk:

| Snapshot | Execution, mean and range in ms | CPU, ms |
|---|---|---|
| None | 1,350 (1,230 to 1,530) | 3,840 |
| Read over two seconds | 1,580 (1,200 to 1,810) | 4,590 |
| **Copied at once** | 1,360 (1,170 to 1,510) | 3,900 |

So a member copies at once when the work since its last snapshot is twice the number of leaves. The copy is then written
over a third of the time between snapshots instead of an eighth, which spares the disk and makes the snapshot usable
about 1.7 s later. At ordinary rates, and on other nodes, the memory is worth more.

## History

Keeping the history tree's nodes would take 1.6 GB a day at 300 blocks a second. A node keeps only the tree's right edge,
and stores it with each block. Any sibling on a path is then either in the edge at the earlier height, or follows from the
edge and the commit of one height in between. A proof reads one stored block for each level, needs no index, and works on
a node that has nothing older.
