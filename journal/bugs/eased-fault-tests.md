# Fault tests that had been eased

**Found by** a model-run review of the history of the tests. Each was put back, or its old form is shown to be wrong.

| Test | How it was eased | Now |
|---|---|---|
| The plot `liars` | Short runs went from 500 to 1,500 ms down to 200 to 600, and memory was checked once | The old lengths, with the heavier traffic that came later. Memory is checked three times |
| The last stage of `faults` | Wrong clocks were set alike if a node had met the limit on fresh keys | They stay wrong, since allowances now refill while ledger time stands still |
| `ManyEpochsTest`, with failing leaders | The consortium restored used-up allowances | Nobody does. It passes with 90 epochs too |
| `SlowLeaderTest` | The count of views became an upper bound, under which an honest leader could have been deposed | No view may end but under a slow leader. The exact count was wrong: a slow leader is now skipped with no change of view |
| `HandoverTest` | The bound of three trips to the next epoch's first block was split up | The old bound is back, on disks that sync at once. On others three syncs can add a trip, which is no message |
| `BehindTest` | A member could take batches up to 5 s after it was current | Within 50 ms. The old form asked for the same instant, but a node is current with blocks still to execute: 18 here, which take 5 ms |
| The overload with 30 banks | Their windows and queues were divided among them | Every seed has full ones, since [the window opens only as fast as certificates come back](steep-overload.md) |

## Not put back

**The simulated network.** A simulated task that syncs runs ahead of the clock. Its later message used to take its place in the lane when the task began. So it held up
what other loops sent before it existed, in three seeds for over 30 s. No socket does that: a real loop hands a message over only when its sync has returned.
The change moves no message earlier than its sending, and `SimNetworkTest` checks the order. Lanes that really stall are among the network's faults.

**The simulated ceremony** ends a run without failing if its plan drops a certificate. It first fails for every drop that the manual rules out: one that a reporting honest
member signed, or that a gateway presents and whose blocks any report has (`Owed.judge`). What is left has lost all its honest signers' disks, or is disputed between a
liar's two branches, so no plan can keep it. The older form had no check of early certificates at all. The run cannot go on, since the checker cannot take a block back,
so no seed finishes a ceremony that drops a certificate.
A further check, that such a plan warns the banks, passed 270 seeds. It was dropped when the warning came to rest on the banks' own word: the simulated banks give none,
so every plan warns.

**Voluntary hand-overs.** The 40 swaps of `EpochsTest` get no help. A test that needs 257 epochs still has the consortium restore an allowance that is used up, and
must: five banks may end only 12 each at once, by the promise that bounds liars, and a member that rests still votes, so nobody pleads.
