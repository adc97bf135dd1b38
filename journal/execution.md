# The cost of execution

## The problem

The core saturated near 1,000,000 transfers/s, and at 60,000/s execution took over a quarter of a core on each of 54
nodes. [capacity.md](capacity.md) blamed the one thread that applies. A profile of `bench-ledger` on one thread said
otherwise: SHA-256 was 72% of the samples, waiting for the tree's memory 14%, and applying 5%.

A block of 250 transfers changes about 450 leaves and, by arithmetic, 2,400 nodes. A node takes three compressions and
157 ns in the JDK, whose SHA instructions work on one message at a time and wait for each step.

## Hashing sixteen messages at once

The nodes of one level do not depend on each other, so each can have a lane of a 512-bit vector.

| For 64 bytes of each of 16 messages, on a processor with AVX-512 | ns |
|---|---|
| The JDK, one after another | 820 |
| Vector API, message schedule and rounds in separate loops | 320 to 360 |
| **Both in one loop** | 236 |
| The same, two sets of lanes interleaved | 168 |
| Turning messages into rows of words: by vector shuffles, or word by word (from a profile) | 65, or about 120 |

The interleaved version needs 32 messages at a time and twice the code, so we kept the simpler one.

We found no Java library for this, so it is our own SHA-256, in a consensus path. What makes that tolerable:

- It changes no format. A node without it computes the same bytes, so a mistake shows as one node's divergence.
- A node races it against the JDK on random messages before using it and every 10 s afterwards. One wrong hash switches
  it off for good. Tests compare every length up to 400 bytes, and 400,000 random messages.
- The race also solves a problem of the Vector API: before the optimising compiler reaches it, a node took 22 to 63 µs.
  No block pays that.

It needs an incubator module, which costs a warning in the log and the JVM's linking of classes ahead of time. And it
needs AVX-512: one of our two kinds of machine has none, which we learnt from a benchmark that showed no gain at all.

| Other way to hash less | Why not |
|---|---|
| Another number of children | By arithmetic, 3 to 8 children all cost 66 to 78 ns for each bit of depth |
| SHA-224, so that a node fits two compressions | 112 bits against collisions |
| [Fewer roots](state-roots.md) | Built, and used for large blocks |

## Smaller changes

| Change | Evidence |
|---|---|
| No other thread is woken for fewer than 1,024 changed leaves | Without vectors, blocks of 250 took 4.6 and 4.9 µs of CPU a transfer instead of 5.7 and 6.2, but 0.95 ms instead of 0.55. |
| Changed leaves are listed from two levels of bits | One level meant reading 117 KB for every block, and ten times that with 150 million accounts |
| An account's place is computed where its leaf has no gaps | Such a leaf never splits. The old guess was checked in memory by one thread and read again by another. Touching the accounts on other threads first made no steady difference |
| The loads that prefetch accounts have a loop to themselves | Blocks of 25,000 ran 9 to 26% faster in four noisy pairs of runs |
| A large block's feeds are digested in two shares | One share was 1 ms slower on one machine and no slower on another. Four were no quicker than two |

## All together

`bench-ledger` on five cores of three 8-core virtual machines with AVX-512, one run of each version on each.

| Version | Blocks of 250: CPU for each transfer, µs | Their p50, ms | Blocks of 25,000: million/s | CPU for each, µs |
|---|---|---|---|---|
| Before | 8.9, 7.6, 4.2 | 0.78, 0.66, 0.38 | 1.35, 1.32, 2.81 | 2.4, 2.6, 1.2 |
| After | 5.1, 3.6, 2.5 | 0.96, 0.72, 0.44 | 1.86, 2.15, 3.91 | 1.4, 1.2, 0.7 |
| After, with vectors off | 5.0, 5.4, 3.7 | 1.00, 1.10, 0.76 | 1.54, 1.28, 2.00 | 1.9, 2.3, 1.5 |

So CPU fell by 40 to 55%, and large blocks are 37 to 62% faster. A small block takes up to 0.2 ms longer, since it stays
on one thread. Without vectors large blocks gained little, and on the third machine they were 29% slower than before. We
did not find out why.

## Numbers chosen by an enemy

The directory from numbers to leaves was two levels of sorted arrays. A search was logarithmic, but an addition could
move the whole upper level. It is now a B+ tree. Nothing hashes an account's number, so nothing collides, and the
shortcut for dense numbers can only decline to answer. [The manual](../docs/ledger.md#speed-and-size) has the timings.

## 150 million accounts

The first run on separate machines had a p99 of 399 ms. The members used about two of their eight cores and kept their
leader, and the waits came in two spells, of about 40 and 20 s. All 30 gateways ran on one machine, in a load generator
whose heap had to grow far beyond the part that it had touched. On one busy machine, with that heap fixed, the p99 was 37 ms.
On separate machines again, with a fixed heap, three machines for the gateways and a later build, it was 64 ms, a snapshot
included. We did not tell those three changes apart.

Two things grew faster than needed. A snapshot was written in at most 5 s whatever its size, and is now written at the
same pace as a small one. And a member on its own machine would have touched 15 GB of heap, which is now 10.

## What limits it now

In large blocks half of the execution thread's time is applying, and a third of that is waiting for memory. The aim of
2,500,000/s on five cores is met on one machine of three. The next step is to hash the inner nodes of
one block while the next is applied, which needs no copy of the state, since those nodes read no account. It would help
only while blocks queue, and reads and snapshots would have to wait for both. It is not built.
