# Executing a block before it is final

## The problem

A member executed a block once it was final, so execution lay on every transfer's path: 2.2 ms of the 20 beyond the
network, in a trace of the ordinary rate. And a certificate in fewer trips needs the result before finality. So a member
must execute on the proposal, and be able to take that back.

Undoing is the easy half. Under steady load the state is then *always* about six blocks above the final height, and the
node has one state. A balance must still be proved at a certified height, and a snapshot taken at the height that all
other nodes take.

## Options for reads

Only the last was built. The others' costs are arithmetic.

| Option | Why not |
|---|---|
| Take the proof at the newest block, hold it until that is certified, and take it again after an undo | Every read waits two more trips, 20 ms. Each kind of reader, and the snapshots, would have to know of undo |
| Stop speculating while a read waits | Gateways read all the time |
| A second state that stays at the final height | Twice the memory and twice the execution |
| Speculate into an overlay, and write it into the state when final | Every lookup of execution goes through the overlay, and each index needs an overlay of its own |
| **Change the state in place, keep what was overwritten, and read through that** | |

So `Ledger` answers every question for the final height, as before, and has two new calls: `speculate` and
`undoRivalsOf`. Reads, snapshots, the status and all listeners did not change, and cannot see what is not final.

## One mechanism

All five tables are `RecordTree`s, so the savepoint is there. It holds three things.

| What | Why so |
|---|---|
| The bytes that each change overwrote | Only the 16-byte cell for a balance, where its leaf has 272. No check for repeats, so saving is an append |
| The old hash of each node that was hashed | A proof at the final height needs the old siblings. They are saved by the thread that hashes them, in ascending order |
| How to take back each change to a derived index | Building the indexes again from the records is simpler, but follows the size of the state, and an undo comes just when a leader has failed |

The rest is a few numbers and the banks' immutable states, kept whole for each block. A proof finds the leaf in today's
directory, and steps back over leaves that are newer than the final height. A snapshot begins with the old bytes of all that
is not final, just as if it had been frozen in time.

Large blocks that [share a root](state-roots.md) need no rule of their own. Hashes belong to the savepoint of the block
that computed them, and a leaf whose hash is taken back counts as changed again.

## Capacity

Undo costs most where it is worth least. So the execution loop takes one proposed block at a time, and passes over one that
has become final meanwhile. A member whose execution is the bottleneck runs behind finality, and keeps no undo. That proved too
little on separate machines: see [peak](peak.md).

## Measured

`bench-ledger` with 15 million accounts, on six cores of a busy 32-core machine. Three runs; the third was under a profiler.

| | Blocks of 250 | Blocks of 25,000 |
|---|---|---|
| Executing: p50, ms | 0.59, 0.72, 0.86 | 6.2, 6.5, 7.8 |
| The same with undo | 0.67, 0.89, 0.87 | 10.0, 9.7, 9.8 |
| Million transfers/s, without and with | 0.41, 0.31, 0.30 and 0.35, 0.28, 0.28 | 2.9, 2.8, 2.4 and 2.0, 2.1, 2.0 |
| A proof with no block ahead, µs | 2.2, 2.5, 2.0 | 1.8, 1.6, 1.5 |
| A proof with six ahead, µs | 7.3, 7.1, 6.7 | 12.0, 9.5, 14.7 |
| Undoing six, ms | 3.6, 2.1, 2.1 | 35, 38, 44 |

The first version found a leaf's old bytes by scanning. With six large blocks ahead a proof then took 369 µs, and 10 with a
hash table that the first read builds (both with 300,000 accounts).

On real processes: four members and four banks on twelve cores of that machine, a million accounts, no delay between them.
The two builds differ only in the call from the voter, and ran in turn, in the order of the rows. Each run is 8 s, and every
answer was checked. `execute` is the mean time from finality to the result.

| Speculation | At 60,000/s: `execute`, ms | p50, ms | Reads: p50, ms | Offered 600,000/s: certified | p50, ms | Reads: p50, ms |
|---|---|---|---|---|---|---|
| On | 2.15 | 26.6 | 12.6 | 543,000 | 431 | 301 |
| Off | 2.22 | 17.7 | 7.7 | 597,000 | 63 | 46 |
| Off | 3.18 | 17.5 | 6.9 | 597,000 | 92 | 59 |
| On | 0.86 | 15.9 | 6.9 | 597,000 | 51 | 37 |
| Off | 3.80 | 26.8 | 12.3 | | | |
| On | 2.64 | 30.0 | 13.7 | | | |
| On | 2.49 | 27.5 | 13.0 | | | |
| Off | 2.28 | 19.0 | 8.0 | | | |

The machine's load fell by two thirds in the first four runs, and another cluster shared the cores during the first
row's warm-up. `execute` fell by 0.8 ms in the mean, and the wait for the decision's sync, which it had hidden, rose by 0.2.
**No gain in the whole wait shows through this noise.** The step is worth what an earlier certificate makes of it.
With seven members and thirty banks the twelve cores were saturated at 20,000/s: `execute` was 6.2 and 7.3 ms with
speculation against 10.3 and 12.8, and medians of 100 to 210 ms said nothing.

### At saturation it costs about a tenth

The same cluster, offered 1,200,000/s for 7 s, in two rounds of alternating order:

| | Certified, thousands/s | Reads: p99, ms |
|---|---|---|
| Off | 616, 671; 784, 705 | 586, 654; 140, 115 |
| On | 549, 553; 686, 702 | 139, 154; 160, 186 |
| On, but not while over 512 KiB waits for finality (second round only) | 720, 707 | 470, 469 |

Speculation was lower in all four pairs, by 1 to 18%. Here the members and the load share their cores, and CPU is the limit
before execution is, so the rule under "Capacity" does not act. The last row's rule gained 3%, which is within the noise. It
made reads slower, and both of its runs lost a leader, so it was not kept. The loss is not profiled, and is still to be
measured on separate machines.

## Checked

`SpeculationTest` runs a ledger that speculates on right and wrong branches beside one that never does, and compares
results, proofs and snapshots byte for byte. 240 seeds of the random search speculated 440,163 blocks, undid 24,708, and
kept every promise. Each of eight mutants fails within the first five seeds.

The mutant that lets a snapshot see speculation went unnoticed at first, in 36 seeds. Whoever gets a wrong chunk or proof
drops it and asks another node, so the simulator now checks them as they leave an honest node.

## A slower replay that was not

After version 2 of the rules, replaying a block of 250 had seemed 30 to 40 µs slower than in release 1.0.0, in two pairs of
runs. Three more pairs, run side by side, gave 120, 167 and 169 µs against the release's 167, 139 and 182. Profiles of
the third pair have 897 and 855 samples in replay, in much the same places. Runs of one build differ by more than the
suspected loss, so nothing was changed.
