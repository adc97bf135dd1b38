# Finding the slow part

## The problem

With 120 ms added to the syncs of two of four members, the first release's median went from 36 to 640 ms. Every health
check stayed green, and the log blamed all four members in turn over 48 changes of leader. A member whose own disk had
hung told its operator to call another bank. Timing the stages had needed a throw-away patch.

## What is measured

**Stages are counters of operation-seconds, on one clock each.** A trace of each batch across processes would give
percentiles, but needs agreeing clocks and more bytes in the most frequent frames, so it was not built. Counters subtract
and add, so Prometheus, `status` and `bench` on several hosts all use the same two numbers. The price is that there are
only means, and that the trip from a gateway is a remainder.

**Lateness is counted from the proposal, not from the quorum.** With more than f slow members every quorum waits for one
of them, so against the quorum none is late. A vote's delay after the proposal, less the round trip, depends on that
member alone, and so does a COMMIT's after finality.

**Members tell each other.** A bank's operator can ask only its own nodes, and only the owner can tell a slow disk from a
slow CPU. So each member sends its vitals to the others once a second, and to any node whose page is open. They carry
numbers and no text. Putting them in heartbeats would have repeated them many times a second, and left watchers out.

**A hung disk is the age of the oldest open call.** Totals of finished syncs do not move while one hangs.

## Wrong guesses

- The first version took each stage's median over the members. In the very case above it showed 51 ms of a 680 ms wait:
  the slow half loses its time in `vote`, `lock` and `commit`, the quick half in the three stages between, and every
  lower median was the small one. It now averages the middle third of the members, ranked by their sums.
- A median of one report is that report, and a starting cluster called five of seven members late. Lateness now waits
  for three.

## On real processes

Four members, with a preloaded library that delays `fsync` and `fdatasync`, on a busy shared machine; one run each.

| Fault | `status` said |
|---|---|
| 120 ms on two members | Both, each with "a sync takes 121 ms". `bench` had a median of 644 ms, with 80 to 99 ms in each of seven stages |
| One disk hangs | `disk_hung`, and `no_margin` naming it |
| Two hang | `no_quorum`, "core-2 (disk hung), core-3 (disk hung)" and their banks. Each of the two named only its own bank |
| One of seven delays all that it sends by 400 ms | Its network, with a round trip of 402 to 419 ms |

Without a fault, `bench` had a mean of 55.4 ms, of which the measured stages gave 55.9.

## Cost

JFR's samples of Java code over 28 s at 20,000 transfers/s, with seven members and 30 banks on twelve busy cores. They
leave out the kernel and native code, so the shares of a whole process are lower.

| Part | Samples |
|---|---|
| The stopwatch, in three members | 175 of 9,829: 1.8% |
| Noting open calls to the disk | 33: 0.3%. About 0.1 µs a call in a hot loop |
| Vitals and findings | 23: 0.2% |
| The gateways' counters, in `bench` | 5 of 1,473: 0.3%. About 0.1 µs for each submission in a hot loop |

Nothing is done for each transfer, and no task is posted. Over two fifths of the stopwatch's samples are in walking its
sorted map of blocks, which a ring would avoid.
