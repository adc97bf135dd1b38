# A quiet bank beside a flood, unread feeds and a storm of lookups

## The problem

Three kinds of neighbour at one gateway process slowed a bank beyond the drills' limits: one that floods it with payments, one that leaves pages of its feed
unread, and several that look every payment up three times. [Earlier work](who-gets-the-cores.md) had shown that a quiet bank waits for what is served, and
that no fixed limit suits every deployment.

The drills ran unchanged, with a wrapper that listed when the slow calls were, every pause of the JVMs, and each thread's CPU time.

## A flood

The drill's p99 is the fifth slowest of 500 calls, from the flood's first moment. So a cure has 100 ms to act, and the door takes over 250 ms to call anything an overload.

| Option | Verdict |
|---|---|
| A window in the SDK that follows the quickest round trip | Not built. A window of 1,000 operations had still doubled the p99, and a smaller one would slow every recovery |
| Slow any large bank while a small one waits longer | Not built. It would refuse an honest 200,000/s that is served today |
| Slow a bank while it is refused | Not built. It keeps itself in force, and comes too late |
| Slow a bank while it *offers* more than it could ever be served | Chosen. Heads announce their bytes, so it shows after 8 ms. A caller that waits for answers ceases to offer, and is let go at once |
| Hold such a bank to a fixed pace | It would waste a large machine. The pace starts at 4 MiB/s, and rises while at most a quarter of the others' small writes pass their calm p90 |

A burst looks like a flood at first. So for 250 ms its writes only wait, and a wrong guess costs about as long as the burst lasted.

[The pace has since been fixed](headroom.md) at its least.

**The price:** beside a paying neighbour, a flooder gets as little as 40,000/s where it got 375,000. **The gap:** a bank that offers under 60 MiB/s is not held,
though on eight cores 48 MiB/s takes them all.

## Unread pages

A page is 1 MiB packed and about 4.5 MB as JSON. Three things were done for it whether or not anyone read it.

| Cost | Change |
|---|---|
| It was hashed and decoded on the thread that a group of banks pays on | The threads for questions hash it, as they do balances |
| Its 100,000 objects lived until the last was written, and the collector copied them | It stays packed, and an entry is decoded when it is written |
| Linux took up to 4 MB for each connection, so nearly a whole page was made | `TCP_NOTSENT_LOWAT` of 64 KiB on a connection with a costly call |

## Lookups

Beyond the reads' quarter of a thread, each pipelined lookup was decoded, waited 150 ms and was refused, and then the next took its place. So the collector
copied nearly all of them, and stopped the gateway 61 times in 10 s, for 1.7 s together. Decoding and refusing were charged to no budget, and each answer was a system call.

Now those behind a waiting read stay bytes. They share its turn, where their decoding is charged, or its refusal, and their answers share a write. Refusals take at most 0.5 ms of a turn.

Not built: refusing on arrival, which lets a caller that ignores `Retry-After` spin, and charging refusals to the reads' quarter, which would leave a large storm no answers at all.

## Measurements

A 32-core AMD EPYC virtual machine, with three clusters side by side on eight cores each and the data in memory. Each figure is one run, calm and then loaded, in ms.
In this first series the host withheld over a quarter of the CPU time asked for, so the calm waits are long and uneven. The three changes for pages were not timed apart.

| Case | Build | p50 | p99 | The gateway's longest pause | Certified |
|---|---|---|---|---|---|
| A flood | Before | 11.0 to 188 | 34 to 461 | 36 | 396,000/s |
| | With the hold | 10.5 to 9.7 | 33 to 37 | 15 | 61,000/s |
| Unread pages | Before | | 63 to 100 | 27 | |
| | With the three changes | | 11.9 to 19.3 | 12 | |
| Lookups | Before | 15 to 67, 16 to 73 | 55 to 454, 54 to 332 | 67, 50 | |

The second series had all the changes, and no run of the old build. The clusters beside it were those of `overload`, `backlog` and `maintenance`, and the host withheld 6% of the CPU time.

| Case | p50 | p99 | Served | Verdict |
|---|---|---|---|---|
| Lookups | 6.7 to 8.4 | 17.8 to 23.8 | 59,500 lookups/s. The gateway paused 13 times, for 0.1 s | Passed |
| A flood | 6.3 to 8.6 | 15.9 to 29.5 | 95,000 transfers/s | **Missed,** at 1.9 times |
| Unread pages | | 14.4 to 23.6 | | Passed |

The gain for lookups cannot be told from the quieter host's: 3.0.0 once took their p99 from 17 to 28 ms.

## What failed

- In the second flood the pace rose to 122,000/s, where in the first it had stayed at its least. Most of the slowest calls met a collection in the gateway or a member,
  which a rule about the p90 hardly sees. A stricter rule was not tried.
- Six other cases of `greedy-clients` missed in the second series, at 3.7 to 5.4 times: `leaked-connections`, `large-bodies`, `many-elements`, `new-names`, `missing-receipts`
  and `waiting-headers`. No payment failed. They had passed for 3.0.0. The clusters beside it started, saturated their cores and stopped meanwhile, which may be the cause,
  but a regression is not ruled out.

## Each drill alone

These are single runs of `a0e43e61`, with nothing else on the machine. `quiet-bank` passed on 32 cores: the p99 went from 9.8 to 11.5 ms beside lookups, and from 9.3 to 12.7
beside the flood. `greedy-clients` on eight cores passed 13 cases, with four of the six above among them. **Two still miss, and are not fixed.**

| Case | p99 in the whole drill, ms | In a run of only these two, with the collector's log | What that log showed at the gateway |
|---|---|---|---|
| `waiting-headers` | 9.4 to 29.6 | 9.2 to 23.2 | Ten pauses, 108 ms together, within 0.4 s. The heap after a collection rose from 145 to about 225 MB and stayed there |
| `many-elements` | 8.7 to 21.3 | 9.1 to 12.5 | Humongous allocations began a marking cycle every 3 to 4 s, with pauses of 3 to 10 ms |

A `Request` keeps its whole head while it waits, so the likely cause of the first is that the collector copies 90 headers for each waiting write. Dropping the headers once the
handler has read them is the next thing to try. The second did not miss while it was logged, so its cause is not established.

A review of the hold found three more gaps, by reading only:

- A chunked body counts as 16 KiB whatever its size, so a flood of large chunked writes is not noticed.
- A neighbour whose writes are all over 16 KiB is not given way to.
- The pace changes only after 20 small writes. So beside a neighbour that pays every 4 s, it rises from 4 MiB/s by at most a tenth in 80 s.

## The six misses beside other clusters

The drills compare the p99 of two spans of 10 s. To see what a busy machine does to that ratio, one bank paid 250 a second at four members with no neighbour at all,
at a load average of about 200 on 32 cores. Twelve spans in a row had a p99 of 61, 157, 132, 103, 65, 67, 35, 55, 109, 560, 53 and 68 ms. So one span had 5.1 times
the last one's, and four of eleven had over 1.5 times. Other clusters are thus enough to cause misses of that size, and these drills mean something only on cores of their own.
