# What limits capacity

## The set-up

Seven core nodes, each on its own virtual machine with 8 cores (AMD EPYC), in four sites 20 ms apart, and six more
machines for the gateways. There were 15 million accounts, default settings and `bench`'s default traffic. The network
ran through tunnels that took about half a core on each node. The machines were not equal: for the same blocks, the
execution thread used 46% of a core on one and 75% on another. Every figure is one run, and every answer was checked.

## The first bottleneck was execution

Offered 1,000,000 transfers/s, the core certified 675,000. No thread was saturated and a third of the cores were idle. A
flight recording showed why. The execution thread spent about 42% of its time applying transfers alone, 29% on its share
of the parallel work, and the rest off the processor.

| Version | Offered/s | Certified/s | p99, ms |
|---|---|---|---|
| Before | 1,000,000 for 30 s | 675,000 | 3,633 |
| Blocks of 1 MB, up to 20 ms apart, and 9 MB in flight | 1,000,000 for 20 s | 751,000 | 2,558 |
| The same, with the four changes below | 1,200,000 for 20 s | 1,069,000 | 1,566 |
| Back to 5.4 MB in flight, in four blocks, up to 18 ms apart | 1,000,000 for 60 s | all | 898 |
| Fetches not counted against banks while the leader is busy | 1,000,000 for 60 s | all | 163 |
| The same changes, run again on a later commit (328a48d) | 1,000,000 for 60 s | all | 3,131 |
| That commit | 850,000 for 60 s | all | 581 |

So 1,000,000/s was held in one run of two, and 850,000/s then missed the limit of 250 ms too. The core saturates near
1,000,000/s, but no rate near that is shown to hold every time. The last two runs came a quarter of an hour later and on
newer code, and we could not tell which of those made them worse.

The four changes went in together, so only the profile tells them apart. Its two recordings were of different lengths
and rates, so they are compared as shares of all the samples in execution.

| Change | Reason | Before | After |
|---|---|---|---|
| Guess an account's place from its number, and search only if it is not there | A search is a chain of cache misses. Sparse numbers still take it, and were not timed | 21% | 3% |
| Gather feed entries in a buffer before digesting them | An entry is shorter than one step of SHA-256 | 13% | 8% |
| Copy a snapshot's old leaves on the threads that look accounts up | It was done under a lock by the one thread that applies | | |
| Take parallel parts in order from a counter | A parallel stream may start the longest part, the feeds, last | | |

## The second was a penalty on honest banks

In the fourth row, 28 banks had a p99 near 160 ms. For four seconds B01 and B03, on different machines, waited up to 3 s,
from one change of leader to the next. That fits the rule for banks whose batches f+1 members had to fetch: the leader
relays them, about one to a block. A member hashes a large batch before it can use it, so under load an honest bank is
fetched too, and longer intervals had cut the relay's rate to a quarter. We did not log the penalty itself.

| Option | Why not, or why |
|---|---|
| Relay several batches ahead | More bytes and more hashing for every member, just when they are busiest. Not built |
| Remember congestion for a second | A cheating bank could excuse itself with one burst a second. Not built |
| **Count no fetch while one full block's worth is in flight** | Chosen. It was two blocks' worth. A bank that leaves members out is thus excused from about 600,000/s instead of 1,200,000/s, by arithmetic, and then costs others one fetch |

## Wrong guesses

- **The largest bank's id index.** We expected it to top out near 350,000/s. At 250,000/s its thread used half a core.
- **Larger blocks and more in flight.** Alone they gave 11%. More in flight only lengthened the wait under overload: a
  small bank's p99 went from about 340 ms to 470.
- **A slow SHA-256.** The JDK takes 41 ns for each 64 bytes here, and `-XX:UseAVX=2` changed nothing.

## What limited it next

Hashing the state tree was two thirds of execution's CPU time: see [execution](execution.md) and
[state roots](state-roots.md). Healthy leaders were replaced as slow up to 18 times in a run, and a member that fell behind
spent 90% of a core rescanning blocks that it could not complete: see [pacing](pacing.md).

After those changes the core saturated at 1.5 to 1.85 million transfers a second, but held only 1,000,000. We then followed
the limit through five more places, on one set of twelve machines, with one run for each row.

| The limit | How it showed | The change | Then |
|---|---|---|---|
| The largest bank's gateway | It carried 220,000 of its 350,000/s, while 24 banks had a p99 near 200 ms | [A cheaper index of ids](gateway-threads.md) | 1,400,000/s at 2.6 s |
| Snapshots | That bank's rate halved every eight seconds | [The state is copied ahead](state-tree.md) | 1,400,000/s at 175 ms |
| The execution thread | 77% busy, and slower members drifted a second behind | [Feeds are digested on another core](execution.md) | 1,700,000/s at 718 ms, all of it the largest bank's |
| That gateway again | A stall at 15 million ids | Ids reach RocksDB in sorted runs | 1,700,000/s at 643 ms |
| The leader's window and pool | See [pacing](pacing.md) | A slower controller, and a pool that lets go on a certificate | 1,700,000/s at 192 ms |

That last run lasted 40 s, and we could not repeat it. An hour later other tenants were taking two to three of the members' 56 cores, and
`912617a` held 1,300,000/s and missed 1,500,000. At 1,700,000/s two members fell so far behind that they fetched the state
again and again, and the rate fell to 1,125,000/s. So beyond the limit the core carries less when callers retry than when they do not.
We tried to bring that about on one machine, with each member on one core, a million accounts and 900,000/s offered for 20 s. The core
carried 392,000/s without retries and 350,000 with them, in one run each. No member fetched the state, so the cause is still not known.

What is left is memory latency in execution, on the slowest member of the quorum. The kernel's writeback of the logs takes up to
a core beside it. Direct I/O would save that, and was not built, since two or three cores are still idle.

## Other traffic, before those changes

[Performance](../docs/performance.md) has the present figures. Each row is 12 to 20 s after a warm-up, with no wrong answer. Rows with a star ran with 16 threads for the data lane,
which we tried and did not keep.

| Traffic | Certified/s | p99, ms | Worst bank's p99 | Remarks |
|---|---|---|---|---|
| 60,000/s * | all | 63 | 64 | |
| 2,000,000/s with no retries, one bank at 10/s | 985,000 | 3,924 | 4,694 | The small bank's p99 was 244 ms. Leaders changed over a dozen times |
| 60,000/s, one transfer to a batch | 29,000 | 36,602 | 38,568 | **Target missed.** 54,435 were unanswered 20 s after the end |
| The same with no retries * | 47,000 | 2,294 | 2,789 | The nodes' cores were nearly all busy |
| 60,000/s over HTTP, one to a request * | all | 3,201 | 3,893 | **Target missed.** The p99 was under 75 ms for eight seconds of fifteen |
| 60,000/s beside 120,000 proven reads/s | all | 82 | 88 | All reads answered, with a p99 of 48 ms. **They add more than the 10% allowed** |
| 60,000/s, 80% from one bank, half to one account | all | 69 | 74 | |
| One second at 60,000/s after each three of silence | all | 71 | 77 | |

With one transfer to a batch, the four threads that check signatures were the limit: each serves whole banks, and the
busiest was saturated. Sixteen spread the work, but three cores for checking and two for the network left too little.
The two runs also differ in their retries, so they do not show that sixteen are better, and their cost in memory with 54
nodes on one machine was not measured.

In the HTTP run the core kept its leader. The worst waits were all on one machine, which ran seven gateways and their
load generator and was out of CPU for some seconds, with the generator's network threads the busiest. We did not find
what set that off.
