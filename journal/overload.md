# Recovering from an overload

## The problem

`testkit/drills/overload` runs seven members, 15 million accounts and the benchmark on ten cores. For a minute it offers over
three times what is certified, while two members are starved of CPU and a third is paused for 0.3 s in every second. Then the load
falls to 20,000/s, and the starved members stay starved. The aim: that load is served within 5 s, and every member is current within
20 s, in ten runs of ten. **That is not met yet.** The last section has the cause.

The release, on a busy machine, one run each:

| Starved members | Offered | Light load refused | All current after |
|---|---|---|---|
| One core each | 600,000/s | 72%, to the end of the 30 s | At once |
| One core for both | 900,000/s | 45%, to the end | Over 29 s, and four fetches of the state |

## Causes, and what each cure gained

Each row is one run with one core for both starved members, at 900,000/s on a busy machine. Other changes landed between them.

| With | Served after | Note |
|---|---|---|
| Bounded searches of history, a gateway's back-off, no live batches for a member that is far behind | 14 s | No longer stuck, but 15 to 20 s of backlog had to drain |
| And `BacklogLimit` | 2 s | Waits in the overload fell from about 20 s to 1 s. Certified rose from 131,000 to 163,000/s |

- **Searches of history** queued without bound, so every answer came after its gateway had asked again. A repeat now replaces its
  waiting copy, and nothing waits over 1 s. Its gain was not measured apart from the gateway's back-off.
- **The gateway's backlog was bounded by the age of its oldest write.** That opens the door again whenever the oldest is young, and a
  second of the offered load is many seconds of work. Once overloaded, a gateway now holds only what the last second certified. Half
  a second was rejected on paper: a ledger that takes longer than that would shrink the limit for good.
- **"Far behind" was 256 blocks,** which under overload is 25 s. A profile showed the member fetching every batch from its peers beside
  its catch-up, for about a sixth of its CPU. It is now 2 s as well.
- **Fixed timeouts** made a starved node give up each source in turn, and each new request put another copy of the answer into its
  own queue. The simulator found this: one node stood at a height for over 5 s and asked for it 50 times. Timeouts now double once f+1
  sources have seemed slow. Together with pausing replay beside a sure transfer, 15 of 16 seeds passed where 14 had.
- **Honest COMMITs became strays** where a lagging witness held fewer than a quorum of them. f+1 members' own word now shows the
  result, with no signature check. Not measured by itself.

## The simulator's costs

Work is free unless a plot limits a machine's cores, so other seeds and scenarios keep their timing and their speed. An operation
stands for 200, so that a few thousand a second overload a ledger. The first scale was wrong: it made a block's header as dear as its
transfers, and a light load was then an overload too. Replies of 512 KB were wrong in the same way, since a task keeps the share of the
cores that it began with. With both corrected, 60 seeds of 60 pass.

**The plot does not find the stuck overload.** With the bound on searches and the gateway's back-off removed, 24 seeds of 24 passed, and
so they did with the shedding of batches and the doubling of timeouts removed. A guess: its gateways seldom miss a result, and eight
banks' searches are too few to fill a member. Scenarios in `BehindTest` hold those cures instead.

## What is still missed

On a quiet machine with three drills side by side, 800,000/s against 153,000 to 262,000/s certified:

| Benchmark | Starved members | Runs | Served after | All current after |
|---|---|---|---|---|
| As it is | One core each | 10 | 19 s once, otherwise not in 30 s | 10 to 27 s |
| As it is | One core for both | 2 | 5 s | Over 29 s |
| Does not resend a first attempt's `pending: overloaded` | One core each | 1 | 2 s | 4 s |
| The same | One core for both | 2 | 1 s | Over 29 s; about 39 s by one log |

No answer was wrong in any run.

**Resends keep the overload alive.** A gateway that cannot say `refused` says `pending: overloaded`, and its caller must then resend
until the transfer is certified. The benchmark does so at up to twice the bank's rate, with no back-off, which adds to the gateway's work.
Those twelve runs had 15 to 76 million resends, and where it lasted the ledger went on certifying about 200,000/s of them: the load was not light.
A gateway whose ticks were late took itself for frozen and answered so, but curing that did not end it. The next suspect is the
gateway's inbox, which answers so when it is full. The variant of the benchmark was taken out again, because a transfer that is
answered so may have been admitted, and because it hides what a bank would meet. A reason of its own for "this attempt was never
looked at" would let a caller drop a first attempt safely.

**Half a core is too little for 20 s.** Fetching the state took 7 to 14 s there and loading it 3 to 6 s, and under overload the newest
snapshot is over 10 s old, so one or two such rounds and a replay follow.
