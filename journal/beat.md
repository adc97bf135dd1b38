# A busy gateway works to a beat

[A later design](hand-overs.md) has replaced the beat.

## The problem

`sites reference --via messages --rate 10000 --fault kill` served half of its load on one machine of 32 cores, with [2.5 to 2.9 ms of gateways' CPU](message-benchmark.md#the-new-engine-at-10000-a-second) for a payment.
**It still fails.** This entry says where the machine goes, what was changed, and what was left. [A later one](longer-beats.md) makes the times below depend on the host's load.

## Where the machine goes

The build was 3d290248, at 5,000 a second under version 4, with no fault, on a 32-core AMD EPYC virtual machine. Cores and switches are from `/proc`, over 8 s. The shares are async-profiler's, with the kernel's stacks.

| Who | Cores | Switches a second | What takes it |
|---|---|---|---|
| Four gateway processes | 11.0 | 71,000, or 14 for a payment | Below |
| Seven members | 9.9 | 45,000 | Votes 2.7, the optimising compiler 2.6, batches 1.4, and execution, results and the journal 0.6 each |
| Three standbys | 1.6 | 11,000 | Relaying 0.5, and following the blocks |
| The delay lines | 1.7 | 23,000 | About 47,000 packets a second |
| The generator | 1.4 | 7,000 | A third is the kernel |

| Part of the gateways' CPU | % | By thread | % |
|---|---|---|---|
| Java, with the XML parser, TLS and hashes | 54 | HTTP | 27 |
| Sleeping and waking, and the kernel but for sockets' data and syncs | 23 | The banks' loops and their sockets | 21 |
| The compilers | 7 | Shards | 14 |
| Sending and reading sockets | 5 | Hubs | 10 |
| Ed25519 | 4 | Stores | 8 |
| RocksDB, and the collector | 3 each | The sockets of letters and of the feed | 7 |

No method had more than 5%. A payment allocated about 200 KB. The gateways' threads waited for a core five times as long as they ran, while the kernel left four cores idle.
Linux shares the CPU between sessions first, so a gateway process that wants three cores weighs no more than a member that wants one.

## The roofline

- **The machine gives about 26 cores,** and each is probably one thread of two on a real core. A signature's check took about 40 µs.
- **It has no useful third cache.** On a machine of the same kind under load, a chase of pointers took 5 to 19 ns a step within 1 MB, and 160 ns from 4 MB on. So whatever has left a core's second cache comes from memory.
  Reading a message took about 100 µs in the gateway, in code that the optimising compiler had compiled, where a hot loop takes about a quarter of that.
- All but the gateways take 14 to 15 cores, at 5,000 a second and at 10,000. Members pay for each block and each batch, and hardly for what is in them.
- So the gateways have about 11 cores. For 10,000 a second with some slack, **a payment may cost 0.9 ms**, from the thirtieth second after a cold start, when the 18 JVMs' compilers take several cores too.

## What was built

| Change | Why |
|---|---|
| `BeatPool` runs the hubs, shards and stores of a process. From 1,000 messages a second it is *on the beat*: nothing wakes a thread, and one thread does all that has gathered every 4 ms. The sockets' loops and the banks' loops then move onto it too | A payment passes about twenty hand-overs. Each woke a thread on a cold core |
| On the beat, letters leave on 12 ms ticks of the wall clock | The frames of all banks share packets, and more verdicts share a signature |
| On the beat, a `Convoy` holds the transfers of offers, and version 4's reservations, until a 48 ms tick of the wall clock. Bare transfers do not wait for it | Thirty banks each signed a batch every 6 to 18 ms, and the leader always had one for another block |
| On the beat, the record of payments takes a step every 100 ms, and not every 20 | Each step is a write for each bank. Its gain was not measured by itself |

A job that hangs delays the others by about two beats, after which each beat adds a thread. Off the beat each job gets a thread at once, so a quiet gateway waits for nothing.

The first version counted only the messages that were let in. An overload then took the pool off the beat, just when it was needed.

## Runs at 10,000 a second

These are single runs under version 5 with no fault, on machines of the same kind, and **all of them failed.** They were short and of different lengths, and *served* includes a few seconds of draining, which flatters the shortest. So they show only large differences.
CPU includes the work for refusals and resends.

| Build | Seconds | Stolen cores | Served | Gateways' CPU for a payment, ms | 429s, with the warm-up |
|---|---|---|---|---|---|
| The pool, with a beat of 2 ms | 30 | 2.3 | 5,598 | 1.9 | 443,000 |
| With 4 ms | 12 | 0.7 | 6,869 | 1.6 | 311,000 |
| 2 ms, with parcels read on 24 ms ticks and sent on 8 | 24 | 0.8 | 6,574 | 1.7 | 357,000 |
| The same with 4 ms and the parallel collector | 12 | 0.2 | 9,127 | 1.1 | 177,000 |
| 4 ms and the convoy, now with the record of payments | 11 | 1.8 | 4,260 | 2.7 | 390,000 |
| The same with G1 | 11 | 5.7 | 3,187 | 2.9 | 373,000 |
| The same with the parallel collector, and less inlining at the nodes | 23 | 9.1 | 4,642 | 1.9 | 393,000 |

Two more runs lost 16 and 17 cores to other tenants, and served about 400.

- With the pool, `futex` fell from 12% of the gateways' CPU to 3%, and their switches from 71,000 a second to about 20,000.
- With the convoy, the members' threads for batches fell from 1.4 cores to 0.7, and their votes only from 2.7 to 2.3. A starved gateway signs late, so its batches still spread over most of the tick.
- Reading parcels on a tick changed nothing that could be measured, and was taken out.
- The record of payments and its mirror were 9% of the gateways' CPU in the last run, without their part of RocksDB's threads and the backups. The writes that pages of the inbox and rejections wait for were 2.7% of it.

## What it gained

The build was 86ab86f6, under version 5, with the record of payments. All ran one after another on one machine of 32 cores, of which other tenants took at most 0.4. Each is one run, and no answer was wrong.

| `sites reference --via messages --fault kill` | Served | Median | Worst p99 | Longest | Timed out | In the warm-up | Gateways' CPU, in all and at the largest bank | All cores |
|---|---|---|---|---|---|---|---|---|
| 10,000 a second, [before](message-benchmark.md#the-new-engine-at-10000-a-second), under version 4 | 4,234 to 5,446 | 836 to 25,494 | 79,561 | 80,138 | 18,079 to 24,081 | | 2.5 to 2.9, 1.6 | 27 |
| 10,000 | 10,010 | 399 | 20,611 | 74,195 | 2,248 | 120,647 | 1.47, 1.03 | 27.2 |
| 5,000 | 5,001 | 228 | 1,058 | 1,946 | 0 | 71,323 | 2.11, 1.44 | 22.0 |

**Both fail.** The machine now carries 10,000 a second once it is warm, with no slack. The first row also lacks version 5 and the cheaper reading of XML, so the gain is not the beat's alone.

To tell the changes apart, three short runs had 4,000 a second, 44 s of warm-up and 10 s of measuring. **All three were still cold and refused payments,** so their CPU includes compilers and refusals, and their order is not certain.

| | Served | Median | Gateways' cores without the optimising compiler | A member's cores | 429s |
|---|---|---|---|---|---|
| Never on the beat | 2,807 | 474 | 10.1 | 1.52 | 97,972 |
| The pool's beat alone | 4,082 | 215 | 9.8 | 1.54 | 66,922 |
| With the ticks, the convoy and the record's longer steps | 3,551 | 341 | 9.2 | 1.30 | 91,899 |

So the ticks save a member about a sixth, and **these runs do not show that they help a gateway.** They stay because at 10,000 a second the machine has no core to spare.

`testkit/drills/message-cost` gave 0.71 ms and 157 KB, with a median of 111 ms and a p99 of 180. [Before](engine.md#what-it-gained) all of this it was 1.27 ms and 166 KB, with 63 and 104 ms, under version 4 and with no record. The two did not run in turn.
**So the beat costs a payment some 50 ms where CPU is not short.** [On 15 machines](national-wait.md#payments-by-message-on-the-same-machines) at 10,000 a second, the CPU fell from 1.90 to 1.12 ms, and the median rose from 186 to 243.
A rate of 15,000 each way was not run.

For bare transfers of a bank that also uses messages, the record's steps were 5% of a gateway's samples, and reading the feed 5% more. That was one profile at 2,000 transfers and 20 messages a second, on a busy machine.

The drill `message-record` kept every promise for 120 s on a build that went on the beat at two calls in a window.

## Wrong guesses

- That the cost in the measured minute was that of code still waiting for the optimising compiler. Under 2% of the gateways' samples were in such code by then.
- That the warm-up would pass once the steady cost fitted. It fails at 4,000 a second too, and is now the first thing to cure. The cause was [the nodes' compilers](cold-messages.md).
- That waking threads was most of the cost. It was a fifth, and the Java code stayed about as slow for each payment in long turns.
- That members would make fewer blocks once gateways acted on common ticks. On a machine that is short of CPU, nobody keeps to a tick.

## What is left

| Lead | Likely gain | Why it was not taken |
|---|---|---|
| The parallel collector for a gateway | Of the short runs at 10,000, its one on a quiet machine was the best by far | Its full collections stop a process for longer than a failover takes, and bare transfers would pay for its pauses. A launcher does not know whether a bank uses messages |
| A leader that waits longer with a block that holds only offers' transfers | Up to half of the members' CPU, and a tenth of the gateways' | Members judge a leader by the block interval, so it needs a model |
| Compiled code or profiles in the start-up cache | The compilers take the most just when the load reaches its full rate | Not tried |
| A beat that begins only when CPU is short | The 50 ms, on hosts with idle cores | Not tried |
| Why 20,000 a second collapse on 15 machines | No loop took over half a core there. One poll of an inbox at a time, with pages of 2 MiB, may be the limit | [Since explained](message-windows.md) |
| Fewer pages of the inbox on the beat | A call costs about 0.25 ms over TLS, and a page with an offer a write too | Not tried |
