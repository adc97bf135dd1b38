# A steep overload outlasts its cause

**Found by** `testkit/drills/overload` and the simulator. It is fixed in the simulator, and the drill still fails on eight cores. [The earlier work](../overload.md) has the other cures.

**How it showed.** Thirty banks with full windows were not served 5 s after the overload had ended.

**Cause,** from counting the gateways' queues each second in seed 37. Within the first second the gateways sign 900 batches, before any of them can know of an
overload. That ledger, with its starved members, certifies about 50 a second. Behind them 15,000 transfers are queued, which refill the windows for the next fourteen seconds.
A signed batch cannot be shed, and a queued transfer is not.

**Fix.** The window opens only as fast as certificates come back. A gateway stops signing while it has more in flight than the last second certified, unless that is within a full
batch or a tenth of its queue: 10,000 operations by default. The rest waits unsigned, where it counts against the queue and shows the overload after a second.

**Test.** `GatewayBacklogTest.aBurstIsSignedOnlyAsFastAsCertificatesComeBack` and `aSteepOverloadFromThirtyBanksEndsWhenItsCauseDoes`, which both failed before. With full windows,
seeds 37 and 77 failed before and 117 passed. Now those pass, and 157 and 197. So did 80 fresh overloads, 20 of them with thirty banks, and 100 fresh seeds of `faults`. Full windows are now the plot's only form, and 11 more seeds with thirty banks passed, from 9100037.

**Seed 920007** of `faults`, with eight banks, failed in the same way on 48286a74, and was traced there. The gateways signed 184 batches in the first half second. One block took 112 of them, and
the members, two of them starved, needed over 3 s and four views to certify it. The queues then refilled the windows, and the last of that backlog left 5.5 s after the overload. With the fix
16 batches are in flight at that moment and never over 50, and the backlog is gone after 1.3 s. The first test above fails for that cause on any seed.

**Cost.** A burst of over 10,000 operations after a silence takes more round trips, since the window doubles with each. Until it has opened, a gateway takes about 110,000
operations before it refuses, where it took about twice that. In a stall, a bank with that much in flight is told `overloaded` sooner. It was not timed against the old window.
On real processes, with four members and four banks on eight cores, `bench --schedule 0x4,200000x1 --seconds 15` had nothing refused or wrong, and a p99 of 222 ms, in one run.

**Left.** What is queued in the first second is still not shed. With the default queue that can be 100,000 operations for each bank, so the drill may well gain less than the
simulator, whose queues are small. Refusing what has waited unsigned for over a second was not built.
`KnownCapacityTest` shows it. In the drill's run on eight cores, the worst bank's transfers of the overload's first second waited 64 s, and the median of that second was 7.6 s.
After the overload, too, only the worst bank waited long, for 5 s at first, while the median was 0.2 s. A full queue is the likely cause, but the run had no counters.
Taking ids back out of the queue would touch the order of arrays and the proof of a refusal, for a load of fifteen times the promised burst.

[The manual](../release-2-figures.md#after-an-overload) has the runs of `overload` and `backlog`, and `maintenance` has [its own entry](maintenance-times-itself.md).
