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
- A node races it against the JDK on random messages before using it and four times a second afterwards. One wrong hash switches
  it off for good. Tests compare every length up to 400 bytes, and 400,000 random messages.
- The race also solves a problem of the Vector API: before the optimising compiler reaches it, a node took 22 to 63 µs.
  We believed that no block paid that, and [were wrong](operating-drills.md#the-cold-start-was-a-bug).

The race has since become [one warm-up](peak.md#vector-hashing-stays-without-its-race).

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
shortcut for dense numbers can only decline to answer. [Another entry](early-drill-figures.md#execution) has the timings.

## 150 million accounts

The first run on separate machines had a p99 of 399 ms. The members used about two of their eight cores and kept their
leader, and the waits came in two spells, of about 40 and 20 s. All 30 gateways ran on one machine, in a load generator
whose heap had to grow far beyond the part that it had touched. On one busy machine, with that heap fixed, the p99 was 37 ms.
On separate machines again, with a fixed heap, three machines for the gateways and a later build, it was 64 ms, a snapshot
included. We did not tell those three changes apart.

Two things grew faster than needed. A snapshot was written in at most 5 s whatever its size, and is now written at the
same pace as a small one. And a member on its own machine would have touched 15 GB of heap, which is now 10.

## The one thread that applies

Members then fell behind at 1,400,000/s with a third of their cores idle. On a slow machine the execution thread spent
about 300 ns applying a transfer, and then 180 more on its share of the feeds.

| Change | Evidence |
|---|---|
| The feeds are digested by a second thread that follows batch by batch. The first does what is left, so it never waits for one that has not begun | With the next row, a block of 25,000 without a root took 6.0 and 7.2 ms instead of 13.9 and 13.2 |
| A plain transfer is parsed by a short path, and arrays replace `ByteBuffer`s | Not timed alone |
| A pool of our own | The common pool's threads made new hashers again and again: 2% of their samples |
| A member under load [copies a snapshot at once](state-tree.md#snapshots) | The seconds after each freeze were 16% slower |

`bench-ledger` with blocks of 25,000, on five cores of three virtual machines with busy hosts, the two versions in turn:

| Million transfers/s | Before (`1ac23b2`) | After (`94c9cf3`) |
|---|---|---|
| A fixed heap, as a member has | 1.80, 1.85; 1.85, 2.29; 1.40, 1.52 | 2.60, 2.71; 3.26, 3.62; 2.09, 2.51 |
| A heap that grows, some minutes earlier (`ac7cc22` on the first machine) | 1.27, 1.35, 1.21; 1.15, 1.27; 1.04, 0.98 | 2.24, 1.82, 1.68; 1.74, 1.57; 1.26, 1.41 |

With the fixed heap that is 44 to 76% more in each pair, for 16 to 30% less CPU. The aim of 3,000,000/s is met on one
machine of three. Small blocks and their replay did not change beyond the noise, which is large: the same run takes
either about 0.55 ms a block or about 1.0, in both versions. We suspect a busy twin of the core. It was not the race
for vectors, which was won within a second in eight starts of nine, and after three in the other.

### Hashing while the next block is applied

A root stops execution for 9 to 12 ms in every 50. Two thirds of that is for leaves, and most were last changed by an
earlier block. So we had other cores hash those leaves and their parents while a block was applied, leaving out all that
this block would touch. It gave the same roots. On the first machine, with blocks of 10,000:

| Version | Cores | Million/s, without and with | A block with a root, ms | CPU |
|---|---|---|---|---|
| All such leaves are hashed | 5 | 1.96, 2.53 | 12.0, 6.3 | Within the noise |
| | 3 | 2.03, 1.56 | 13.4, 11.2 | +37% |
| Only until the block is applied | 5 | 2.15, 2.18 | 10.8, 7.4 | +9% |
| | 3 | 1.63, 1.51 | 16.2, 13.8 | +11% |

The first version's figures are from separate processes, and the second's from turns within one. A leaf that changes
again is hashed twice, so it wins only where cores are spare, and a member near its limit has about three. **It was not kept.**

### Wrong guesses

| Guess | Result |
|---|---|
| Accounts are prefetched badly | Five loops, two of them writing, and two window sizes all lay within 15%. 128 operations replaced 32 |
| The layers between a transfer and its balances cost time | One flat method for plain transfers took 149 ns against 150 |
| The last sixteen rounds waste time on the message schedule | Skipping it there was 11 to 18% slower |
| Leaves are prefetched badly | Without any prefetch a block was 3 to 8% slower. Halving the group, or not fetching the leaves' hashes, gained up to 6% |

## What limits it now

Memory and hashing. On the first machine a dependent load takes 255 ns and independent ones 17 ns each, and a changed
leaf is five or six cache lines. The tree is about 60% of execution's CPU in large blocks, and 40% of that is waiting.

Without AVX-512 a block of 250 is two thirds SHA-256, at about 43 ns for each 64 bytes and 35 more for each message.
Giving the JDK each message in one piece saved 13% of a node's hash. Interleaving four digests saved no more. The rest
needs fewer roots, or SHA instructions on two messages at once, which Java cannot express.
