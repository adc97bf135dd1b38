# A state root in every block, or fewer

## The problem

Hashing the accounts' tree was 82% of execution's samples. Neighbouring blocks change many of the same leaves and upper
nodes, so one root for several blocks costs less than one for each. But a balance is proved against a root, and a read
may not be older than the newest height that its gateway has seen. Without a root at that height it must wait.

## What was built

Leaving the whole state root out would also hold up reads of chain heads, feeds and the roster, and the restart
ceremony, though those parts cost almost nothing to hash. So only the accounts' hash in the state summary is left zero.
No encoding and no verifier changed: no path leads to a zero root.

Commit bd73230 has a root in every block. Commit 275a65c has `RootSchedule`, whose constants we varied for the other
rows: for "fewer", every block above 2,500 bytes could go without a root.

## Measured

Seven members and all gateways on one otherwise idle 32-core machine without AVX-512, with 15 million accounts. One run
each, of 14 s after 14 s of warm-up. CPU is a member's mean over 6 s. Every outcome and balance was checked.

At 60,000 transfers/s and 2,000 proven reads/s:

| A root | Execution, cores | Whole member, cores | Transfers: p50, p99 | Reads: p50, p99 |
|---|---|---|---|---|
| In every block | 0.41 | 2.45 | 13.1 ms, 22.3 ms | 5.9 ms, 17 ms |
| Every 50 ms | 0.34 | 2.35 | 16.6 ms, 30.1 ms | 32 ms, 65 ms |
| Every 200 ms | 0.26 | 2.20 | 12.7 ms, 26.8 ms | 79 ms, 207 ms |

The second run waited five times as long for its host's processors as the others, so its transfers' waits are overstated.

Offered 800,000/s without retries, and 500 reads/s, for 12 s. The machine's CPU is the limit, so neither holds the rate:

| A root | Certified/s | Execution for each transfer | Transfers: p50 | Reads: p50, p99 |
|---|---|---|---|---|
| In every block | 589,000 | 2.5 µs | 91 ms | 50 ms, 233 ms |
| Every 50 ms | 665,000 | 2.1 µs | 89 ms | 69 ms, 167 ms |

Execution alone, in blocks of 25,000 that lie 16 ms apart, on five cores with the JDK's SHA-256:

| Machine | Every block: transfers/s, CPU for each | Every 50 ms |
|---|---|---|
| The idle one, first version | 1,750,000, 2.0 µs | 2,100,000, 1.3 µs |
| The same, a later and shorter run | 1,760,000 and 1,910,000, 2.0 and 1.7 µs | 1,730,000 and 1,750,000, 1.8 and 1.7 µs |
| A busy one | 1,170,000 and 2,650,000, 1.8 and 1.6 µs | 1,390,000 and 2,210,000, 1.5 and 1.4 µs |
| An 8-core virtual machine | 1,310,000 and 1,700,000, 2.5 and 1.9 µs | 1,360,000 and 1,470,000, 2.2 and 2.0 µs |

We expected a third less CPU, and only the first row showed that. The others show 0 to 17%, and no steady gain in speed
where cores are free: what is saved was spread over all of them, and the one thread that applies is not helped.

## The choice

At 60,000/s a root in every block wins. Fewer save 0.07 to 0.15 of a core, but make every read five to thirteen times
slower, and put several blocks' hashing in front of one commit.

Where CPU is the limit fewer win: 13% more was certified, and reads were no worse, since they queue behind execution anyway.

So the ledger does both. A block under 48 KiB, about 1,000 transfers, always has a root, and larger ones share one every
50 ms. The threshold is a judgement, not a measurement: it is several times a block at 60,000/s.

| Promise | How it is kept |
|---|---|
| A read is proved at a certified height, and never goes back | A balance waits for the next root. Heads, feeds and the roster do not wait |
| A standby, which hashes once for each run of blocks, serves reads too | It stops at the next root in mid-run when a read waits for one. Before, the run had to end on a root |
| A leader cannot starve reads by holding time still | Every eighth height has a root |
| Snapshots and state transfer | They are taken only at heights with a root, which all nodes agree on |
| Handovers and the restart ceremony | They need the roster's hash, which is in every summary |
| Watchers compare every root | They compute the same summary. A wrong balance also shows at once in the results root, through the feeds |

The price: if the quorum is lost between two roots, no balance can be proved until it returns. Exports still work.
`SharedRootsTest` reads, restarts and fetches the state under such blocks. We also ran 300 simulator seeds with the
threshold at zero, and all passed.

## Not built, or not kept

| Option | Why not |
|---|---|
| A root every 200 ms for blocks from 128 KiB (built in `cb38350`, and taken out) | On a slow machine the tree's share of a transfer's time fell from about 180 ns to 100. But a root then stopped execution for 20 to 27 ms instead of 11, and a block took up to 47. A small bank would feel that under overload |
| Proving balances at the last root once the quorum is lost | The proof would be older than a height that the gateway has seen. A root that f+1 members sign outside the chain would do, for a second kind of certificate in every verifier |
| A root only when a read asks for one | The leader would decide when reads are served, and gateways read all the time |
| A small tree of recent changes, merged into the large one every second | By arithmetic about a quarter less hashing, for a second kind of proof in every verifier |
| Watchers that each check only some roots | A wrong root at an unchecked height would prove false balances |
