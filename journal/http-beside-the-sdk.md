# Why HTTP waited longer than the SDK

## The problem

The manual had a p99 of about 150 ms over HTTP at 60,000/s, against 58 through the SDK. Those came from different runs. Most banks will use HTTP, and the goal is 1.15 times
the SDK's wait. By arithmetic a call adds two trips over loopback and two hand-overs between threads, which is under 1 ms of 40.

## Both on one machine

`testkit/drills/sites reference --rate 60000 --seconds 15 --standbys 1 --accounts 3000000`, on a 32-core AMD EPYC virtual machine that ran nothing else. Each row is one run.
That rate takes 24 to 30 of its cores, so even the SDK waits three times as long as on separate machines, and all CPU that HTTP adds shows as a wait.
*Caller* is the mean time outside the bank's gateway: the load generator, the sockets and the HTTP server.

| Through | p50, ms | Worst bank's p99, ms | Caller, ms | Cores of the gateways' HTTP threads | Of their optimising compilers |
|---|---|---|---|---|---|
| The SDK, while the host withheld 1.1 cores | 58 | 202 | 5 | | 0.8 |
| HTTP as it was | 134 | 713 | 72 | 2.9 | 3.8 |
| With 1,024 connections for each bank, in place of 64 | 292 | 1,753 | 275 | 3.9 | 3.5 |
| With 64, and 32 calls spread over each wait | 89 | 545 | 20 | 2.4 | 4.0 |
| Single transfers, of which only 13,800/s were answered in time | 11,248 | 19,874 | 11,081 | 4.3 | 4.8 |

There were two causes.

**The load generator's calls left in convoys.** It sent whatever was due every quarter of a millisecond, on one of 64 connections. A large bank used them all in 16 ms, and then
sent nothing until the first answers came, 40 ms after they had left. Those answers came together too, so the convoy lasted. Without distances the wait is under 16 ms,
which is why one machine never showed it. A bank with a plain pool would see the same, so [the manual](../docs/api.md#calling-at-a-high-rate) now has the rule that `bench` follows: between two calls, leave a
sixteenth of the oldest open call's age. The connections in use then grow only with the logarithm of a pause. The time that a transfer gathers counts as its wait.

**The gateways were still compiling.** Each kept a core busy with that from the 15th to the 30th second of its load. In the fourth row the p99 of each second fell steadily, from 602 to about 150 ms,
which is what the SDK had. This is the gateway's part, and a bank sees it after every restart.

## What a call costs

One gateway process with eight banks over TLS, on a busy machine, so only CPU time counts. One run each.

| Change, by itself | Load | Before | After | Kept |
|---|---|---|---|---|
| The optimising compiler inlines less | Arrays, 15,000 transfers/s | 26 CPU-seconds of compiling, then 0.44 cores for HTTP | 13, then 0.41 | Yes |
| It leaves out branches that were never taken | The same | The same | 23, then 0.43 | No |
| A thread keeps its JSON factory, until a body has names that are not the API's | 6,000 single transfers/s | New factories were 13% of the process's garbage, and a call took 115 µs | 98 µs, at another time, so some of that may be noise | Yes |
| BoringSSL in place of the JDK's TLS | The same | 98 µs, and 14 CPU-seconds of compiling | 92 µs, and 13 | No: it [cannot half-close](bugs/tls-half-close.md) |
| Two socket threads in place of four | Arrays | 0.55 cores | 0.56 | No |
| One | Single transfers | 98 µs | 78 µs, but it fell seconds behind while cold | No |

A read, a write and two wakings should cost about 15 µs, by estimate. Of what a call does cost, the kernel has 35%, over half of that in switching threads. Of the Java code, TLS has a fifth, reading
JSON a seventh, and no single method 2%. A thread that sleeps between any two calls probably runs all of it from cold caches.

## Together

The same command, with 16 calls in a wait and the two changes that were kept. Ordering had also become quicker, so compare only within this table. One run each.
*Typical* is the p99 of the median quarter second.

| Rate | Through | p50, ms | Typical, ms | Worst bank's p99, ms | Caller, ms | Cores in all |
|---|---|---|---|---|---|---|
| 60,000/s | The SDK | 46 | 67 | 124 | 1.3 | 22.7 |
| | Arrays | 59 | 115 | 227 | 6.8 | 25.7 |
| 15,000/s | The SDK | 42 | 51 | 62 | 0 | 19.1 |
| | Arrays | 49 | 68 | 133 | 3.7 | 24.4 |
| | Single transfers | 52 | 72 | 3,826 | 186 | 26.6 |

At 60,000/s the compilers now take 0.6 cores, as with the SDK, and the HTTP threads 1.9. **The goal is missed on this machine.** Of the 14 ms between the medians, under 6 are the caller's.
The rest is in the ledger's own stages, probably because HTTP's three cores are taken from the members. Separate machines would show that, and were not tried.

Single transfers fell 4 s behind in the warm-up, and caught up 20 s after the load began. From then on the p99 of each second was 67 to 179 ms. Still to try: a writer that
[rehearses](gateway-failover.md) as a spare does, and with TLS.

## Wrong guesses

- I expected the JDK's TLS to be much of the cost. It is 6%.
- More connections looked like the plain cure for the convoy. They more than doubled the waits: every pause opened more, and more calls took more CPU.
- I suspected the flags that compile rare branches, since they double as a limit on every other speculation. Without them compiling was only a tenth cheaper.
