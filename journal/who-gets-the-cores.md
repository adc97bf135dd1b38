# Why refusals were slow, and who gets the cores

## The problem

With [the door](refusing-at-the-head.md) in place, ten times capacity over HTTP was still refused after 7 s at the p99, against a goal of 250 ms. The drill has seven
members and two gateway processes on eight cores, and its load on four more.

## The roofline

The load is 2,000 to 3,000 arrays a second, of about 100 KB each. A refused body must be read, since closing on it resets the connection before a caller that
is still sending has seen the 429. That is one copy, two reads and one write: by estimate 30 to 50 µs, or about a tenth of a core for the whole load.

The kernel's count of each thread's time (`/proc/PID/task/*/schedstat`) showed who queues. These are cores, in the overload:

| Threads | Ran | Waited for a core |
|---|---|---|
| The eight socket threads of both gateways | 0.61 | 5.4 |
| The banks' parsing threads | 0.39 | 3.8 |
| The banks' own threads | 0.28 | 3.8 |
| The busiest process of the load | 0.35 | |

So it was not the load, and the door's rule was not wrong. Linux gave each gateway a ninth of the machine, shared by some 15 runnable threads. A socket thread got
a tenth of a core while it was runnable, a round of it took hundreds of milliseconds, and a collection of a few milliseconds' work stopped it for up to 240.
The members had the other 5.8 cores, for work that was already let in and could wait.

## Options

A 32-core AMD EPYC virtual machine, with three clusters side by side on separate cores. Each row is one run with 20 s of overload, and none had wrong books.
Capacity differed between runs, from 130,000 to 260,000/s.

| Change, each beside those above unless it says otherwise | Refusals p50, p99, ms | Certified | Longest collection, ms |
|---|---|---|---|
| None, but that a refusal no longer makes a stack trace | 1,091, 6,251 | 57% | 166 |
| Bodies are read in 128 KiB, in place of 16 | 1,020, 4,233 | 68% | 238 |
| A few pauses of a thread are not charged to a bank | 1,292, 3,959 | 49% | 221 |
| A request's elements are kept in arrays | 1,736, 4,464 | 52% | 198 |
| Members at niceness 5 | **4, 235** | 80% | 52 |
| Members at niceness 5, and none of the three above | 4, 1,027 | 80% | 107 |
| All four, and at most 8 MB let in before an overload has lasted 250 ms | 3, 217 | 77% | 56 |
| The same at niceness 10 | 2, 66 | 69% | 45 |
| The same at niceness 0 | 2,505, 7,897 | 44% | 129 |
| At niceness 0, with half the gateway's threads | 4,056, 10,147 | 72% | 218 |

The first three changes are kept. We then started the nodes at niceness 7 wherever they share few cores with a gateway. With that patch,
11 processes on six cores took 17 and 19 s to resume after a blackout, against 12 to 14 before, though other changes lay between those runs. The promise of 10 s comes first.
So nodes start at 0, and give way 20 s after they listen. The launcher has ended by then, so each does it itself: for every thread, and for its session if it
has one of its own, since Linux may share the CPU between sessions first.

With the patch and the release's new compiler flags, the whole drill of 60 s passed twice. Refusals had a p99 of 25 and 36 ms, with 104% and 114% of capacity certified. The first
run's capacity was taken on a cold cluster, so it offered only 5.5 times the later one. An independent load of 650,000/s had a p99 of 23 ms.

With the niceness taken late, the drill ran once and **failed on its rate**: refusals had a p99 of 29 ms, and 291,000/s were certified, which was 82% of capacity. A second cluster ran on other cores of the
machine for much of the overload, but had probably ended when the warm capacity was taken. That may be the cause, and was not checked. Neither was the blackout timed again.

## What failed

- **I expected the large reads to be the cure.** They cut the socket threads' time by an eighth at most, and none of the three small changes can be told from noise alone.
  Together they took the p99 from 1,027 to 235 ms, once the gateway had the cores. A refusal still costs about 200 µs, four times the roofline, and its profile is flat.
- Fewer threads made it worse, since the socket threads' part of the process's share fell too.
- The bound of 8 MB cut the first two seconds' p99 from 2.4 to 0.8 s in one run, and to 2.2 s in another. It would refuse a burst that is served in a second, so it was not kept.
- Not tried: a niceness for a gateway's own other threads. Where Linux does not group by session or service, they would lose to the members too.

## A quiet bank waits for what is served, not for what is refused

Four members and one gateway process on 20 cores. One bank's rate rose every 7 s, beside a quiet one. One run.

| The other bank offers, a second | 4,000 | 100,000 | 200,000 | 300,000 | 400,000 | 1,000,000 |
|---|---|---|---|---|---|---|
| The quiet bank's p50, ms | 8.6 | 9.2 | 9.4 | 10.4 | 11.3 | 13.9 |
| Its p99, ms | 14.8 | 18.7 | 14.5 | 25.6 | 47.6 | 47.8 |

At 400,000/s all is served, and the p99 is already the flood's. So no door can cure it: only a lower pace for every bank that shares a process, which is 48 MiB/s.
A pace that falls only while a bank is refused would keep itself in force, for any bank whose honest load lies between the two.

A lower pace is not enough on few cores. These are single runs of `quiet-bank` on 8 + 4 cores, with the patch, beside two other clusters that used the same disk:

| Pace | Lookups: p50, p99, ms | A flood: p50, p99, ms | Certified in the flood |
|---|---|---|---|
| 48 MiB/s | 9.1 to 21.6, 16.5 to 92 | 7.1 to 146, 17.4 to 305 | 459,000/s |
| 16 MiB/s, not kept | 7.6 to 11.4, 17.5 to 50 | 7.3 to 13.1, 14.5 to 70 | 191,000/s |

There the flood takes all the cores. Whether the niceness made that worse, by slowing the members, was not measured.

A fixed limit on a bank's operations under way does far more than a pace. These are single runs on 8 + 4 cores with [a patch](who-gets-the-cores-window.patch), the late niceness and the data in memory, each beside one other cluster:

| A bank signs while it has under way fewer than | A flood: p50, p99, ms | Certified in the flood |
|---|---|---|
| 4 MiB, as it is | 5.7 to 212, 10.9 to 527 | 374,000/s |
| 4,000 operations, in batches of at most 2,000 | 5.3 to 14.6, 8.9 to 42 | 239,000/s |
| 1,000, in batches of 500 | 5.2 to 8.3, 9.7 to 19.6 | 131,000/s |

So the quiet bank waits behind the flooder's signed batches. Neither limit reaches 1.5 times, and neither can be a default: with answers after 100 ms, 4,000 would hold a bank to 40,000/s.
Still to build: a limit that follows the quickest round trip, and holds only while another bank of the process is slowed.

## The calm path

`bench --via http` at 60,000/s for 25 s, with four members, six banks and one gateway process on eight cores. The builds took turns, without the patch.

| Build | p50, ms | p99, ms | The gateway's CPU-seconds |
|---|---|---|---|
| 3.0.0 | 75, 64, 48 | 423, 168, 228 | 66.5, 64.3, 66.4 |
| New | 59, 61, 43 | 157, 148, 108 | 67.9, 68.8, 67.3 |

The waits are no longer, and the gateway takes 3% more CPU.
