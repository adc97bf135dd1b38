# One engine for payments by message

This is the design of the engine that replaced `gateway/exchange` and the settling half of `gateway/iso`, and of its store, as it was written before any code.
[The last section](#what-was-built) says what was built, and where that differs.

## The problem

At 5,000 single messages a second, 5.0.0 fills a machine of 32 cores and collapses, where 60,000 bare transfers take 20 cores.
At the largest bank, one payment sent and one received cost 750 to 1,160 µs and allocate 318 KB. Their parts, each timed in a hot loop, come to about
85 µs, and a bare prototype with four shards took 170 to 185 µs and 27 KB.

| Cause | How it showed |
|---|---|
| Each payment goes through each stage alone | It changes thread about 18 times, and takes 33 system calls. Reading a message takes 23 µs in a loop, and 70 µs in the gateway |
| One thread does a bank's messages, and also calls RocksDB | The gateway fell behind whenever that thread passed 0.7 cores |
| A payment is a chain of futures, 172 in all | Its state is in closures, so no test or seed can look at it, and a resend starts a second chain |
| An offer's state is four booleans, four nullable fields and its place in five sets | `Desk` was the most changed file of the last release |
| Each store and small file has its own rule for damage | Four of the losses that were found in 5.0.0 |

## Options

| Way | Why not, or what was chosen |
|---|---|
| Tune the present code | All cheap changes together saved 23%. With the relay's cap lifted they held 7,000 a second each way, with small messages and no TLS. The burst needs 15,000 |
| Let threads nap for 3 ms, so that work gathers | It saved 12 to 15%, and added 15 ms to each wait |
| One virtual thread for each payment | It reads well, but the simulator cannot schedule it from a seed, and nothing gathers |
| Another parser | Aalto saves 5 µs a reading, and the code around the parser costs 30. Woodstox has been hardened here |
| **State machines on shards, with one flush a turn** | As in `consensus`: the simulator runs the very code, and batching falls out of the structure |

## Threads

| Thread | Belongs to | Does |
|---|---|---|
| HTTP | The process | Reads a call's XML once, translates it, and derives its ids and names. Writes answers and pages |
| Shard | The process. Each bank has a shard on each | Runs the machines. Reads the XML of an offer, once |
| Hub | A bank | The post's lines, the tray of the inbox, and one signature for the verdicts of all shards |
| Store | A bank, on the process's pool for blocking work | All calls to RocksDB, and taking in the feed |

A payment belongs to the shard that its id hashes to, so all copies of an id meet in one. Copies under other ids meet at the bank's writer, as
rivals, as they do today. A verdict finds its shard by its `ref`. One that has no `ref` is put to all shards, and is taken only if exactly one offer fits.

A shard takes all events that have gathered, and gives each to its payment's machine. The machines only add to the shard's *effects*. At the end of the *turn*
the shard flushes those: one look at the ids, one submission, one request to the store, and one parcel each for the hub and for each HTTP thread. It never
naps, so an idle gateway adds no wait, and a busy one has long turns. Futures remain only in the adapters, one for each flush. Timers are entries in a wheel.

## The machines

Each has a sealed state, a sealed event, and one function from both to the next state and to effects.

**The payer** has one machine for an id and a content. A call is a list of slots, and a resend adds its slot to the machine that is there. So a resend
repeats no work, and hears at once what is known.

| State | Waits for | Then |
|---|---|---|
| `Looking` | Which of its ids this gateway knows to be used | `Fetching` if any is, and otherwise what `Decider` says |
| `Fetching` | What those ids hold | `Decider` repeats an answer, holds it, or lets it go on |
| `Queued` | Its payee's pace | `Offered`, or it is refused with its id unused |
| `Offered` | A verdict, or its deadline | `Submitted`, with a transfer or a cancel. A pacs.009 first goes through `Saving` |
| `Submitted` | The certified outcome | The end, or `Fetching` after a conflict or a rival |

`/v1/pacs.008` and returns use the same machine, and skip the offer. A file that is paid unasked must apply in order. So it stays whole on one shard, and its
transactions are submitted together once none is still looking. A return first finds its payment and makes its claim, in states of its own.

**The payee** has one machine for each offer, and keeps those of one id together.

| State | Waits for | Then |
|---|---|---|
| `Checking` | The store's credits under its id, and a register that is new enough | `Shown`, or `Answered` with the gateway's own rejection |
| `Behind` | The end of a rival offer, under version 4 of the rules | `Checking` |
| `Shown` | Its system's verdict | `Clearing` or `Answered` |
| `Clearing` | The answer to one question: may this acceptance leave? | `Answered` |
| `Answered`, `Overdue` | The certified use of its id. A repeated offer is answered anew | `Ended` |

Under version 4 of the rules, the answer to that question takes a reservation. Under [version 5](window.md) it is a look at the gateway's own indexes. Nothing else in
the payee knows the difference.

**The courier** has one machine for each message that needs no verdict. Its states are `Intended`, `Doubted`, `Paid`, `Safe` and `Taken`.

## The store

Each bank has one RocksDB beside its index of ids.

| Table | Holds | After damage |
|---|---|---|
| Views | Credits, names, days and holds, with one position in the feed | Restored, and then read on from the feed |
| Kept | Letters, the inbox's mark, offers' parties, and later the record of payments and the queue | Restored. What cannot be counts as still owed |

One reader proves each page of the feed, and writes all views and the position in one batch. Only then does it tell the shards. The same thread answers their
look-ups, each with the height through which it is true, and a shard gets answers and pages in one order. So no credit can fall between a look-up and the next page,
and that height is the `seen` of version 5. Nothing but the reader writes to the views: an offer's rejection goes to its own keys, since one that shared a credit's row once
hid that credit for good.

## Admission

One rule admits work: what is open is held to what was lately finished, with room for a stall. A request takes one permit at its head, and keeps it until its
work has ended. A payment that waits for its payee holds only a permit of that payee, so a slow payee delays no other. Verdicts and resends of open payments need
none. The rule is given its clock, so that the simulator runs it.

## What was built

Payer and payee meet only in letters, whose bytes do not change. So each was replaced by itself, and each step left a working product.

| Step | Its entry | Where it differs from the design |
|---|---|---|
| Delete the live paths for earlier rules | [messages-need-version-4](messages-need-version-4.md) | |
| The cheap gains | [letters](letters.md), [flags-of-a-gateway](flags-of-a-gateway.md) | |
| One rule admits work | [headroom](headroom.md) | A fixed limit for a bank that floods stands beside it |
| The payer's machine | [payer](payer.md) | An open offer waits on the hub, which needs a table of `ref`s anyway. The reads for a resend are still chains of futures |
| The payee's machine | [payee](payee.md) | It has ten states. The hub takes the first verdict and tells the credits, so no verdict is put to all shards |
| One store and one reader | [one-store](one-store.md) | Each view has a position of its own until it meets the others |
| The courier, returns, status requests and `iso.legacy` | [courier-and-followups](courier-and-followups.md) | |

The deadlines are no wheel, but a sorted map of slots of 4 ms, each with a ring of events. A wheel would need a tick, and so would wake the thread for each idle bank.
The design's first guess about the work was wrong: it took the stages for the main cost. With them rebuilt, the profile is flat, and a payment still allocates three times its goal.

## What it gained

**The engine takes as much CPU as the one that it replaced, and does not carry 10,000 a second.** Waits fell by a third, and garbage by 63%.

Five banks each had a gateway process, beside four members and a standby, on a quiet AMD EPYC of 32 cores. The load was `bench --via messages --rate 4000 --dominant-bank 0.75 --warmup 40 --seconds 12`,
with no TLS. So the largest bank sent and received 3,000 a second. The figures are of its gateway, for one payment sent and one received. The builds ran in turn, each on a new cluster, and no answer was wrong.

| Build | CPU, ms | KB | Median, ms | p99, ms | Troubles |
|---|---|---|---|---|---|
| `fa6c7df3`, the old engine | 1.39, 1.27, 1.29 | 460, 452, 456 | 97, 109, 92 | 158, 198, 151 | 1,700 time-outs in one warm-up, and refusals in two runs |
| `76fb57a6`, the new one | 1.27, 1.29, 1.23 | 166, 167, 166 | 63, 63, 61 | 103, 123, 104 | None |
| The goal | 0.3 | 60 | | | |

In the first new run the socket threads took 1.3 cores, the shards 1.0, the hub 0.4, the bank's own loop 0.4 and the store 0.3. The kernel's part rose from about 0.55 of a core to 0.8.
With the five banks at 12,000 a second in all, one run served every payment with a p99 of 149 ms, and the two largest gateways took four cores each.

Offered 10,000 a second each way, the largest gateway served 3,262 and 4,430. Offered 15,000, it served 2,326 and 2,135. Its four socket threads were each about 85% busy, while nine cores of the machine were idle.
Over half of their samples were in reading the pacs.008, resends and refused payments included. So the more is offered, the less is served.

The design guessed that turns would make the work cheap. At 3,000 a second over four shards a turn probably holds about one payment, so nothing gathers and each hand-over still wakes a thread. The length of turns was not measured.

Those four threads come from the flag `ActiveProcessorCount=8`, which a gateway on a shared host gets. With 16, one run carried 10,000 a second with a p99 of 193 ms, at 0.84 ms for a payment sent and one received.
Its load rose more gently, so the flag's gain by itself is not known. With the default, one run carried 7,000. One of five cold starts at 3,000 a second timed 14,564 payments out while it warmed up.

[The beat](beat.md) has the profile of a whole machine, and what was done next. The drill `message-cost` repeats the measurement above.
