# The payee's machine

This is the receiving side of [the engine](engine.md). It replaced `Desk` and its neighbours, and the bytes of letters and operations did not change.

## The problem

One thread read every offer, looked its id up in RocksDB, heard the verdicts and signed them. An offer's state was four booleans, four nullable fields and its
place in five sets, so no test could list its states. Showing a `ref` six times, and indexing each offer under six names, cost more than deciding it.

## What runs where

| Part | Thread | Does |
|---|---|---|
| `OfferMachine` | Its id's shard | Takes a stage and an event to a stage and effects. It has no clock, store or future |
| `OfferShard` | Likewise | Reads a letter's XML, keeps the offers of one id together, and does their effects once a turn |
| `Clearance` | Likewise | Answers whether an acceptance may leave. Under version 4 of the rules that is `Reservations`, with one submission a turn, and [under version 5](window.md#the-gateways-half) `Lookout` |
| `PayeeHub` | The bank's hub | Holds room for a letter, takes the first verdict, fills the inbox, tells credits, and signs |

The design had six states, and the code has ten. `Held` is an offer that waits for news, and so costs the store nothing meanwhile. `Answered` is `Accepted` and `Rejected`.
`Forgotten` ends an offer that has no outcome. What was said of an offer is one value, `Consent`, which passes from each copy to the next.

`OfferMachineTest` walks every run of the machine. It holds that no acceptance leaves without a verdict, the checks and a clearance, or after a rejection or a known copy.

Under version 5 of the rules the event `Cleared` carries `seen`. A repeated offer asks again, so its acceptance is signed anew.

## Where a verdict is heard

A report can name offers of every shard, with no `ref` or by a whole message, and one status can object to another.

| Way | Verdict |
|---|---|
| Put each status to all shards, as the design said | No. It takes one round to find the offers and one to judge them, and two more for groups. The rules would have been written for snapshots and again for the shard |
| One concurrent index that the HTTP threads read | No. The simulator could not show its races |
| **The hub lists each offer's last stage, and decides which verdict is the first** | Chosen. The call is answered with no wait for a shard, and `Hearing` kept its rules |

The hub's list is a moment behind the shard. A verdict that crosses the gateway's own refusal ends as if it had come first and been overruled, which could happen before too.
The names other than the `ref` are indexed only from the first verdict that needs them.

## Who tells a credit

A shard could tell the credits of its offers. They would then reach the inbox out of the feed's order, and the inbox's mark would be the least of all shards' positions.
So the hub gets each page from the store before the shards do, and tells the credits itself. Three orders make that sound.

1. A shard tells the hub of a new offer before it asks the store, so the hub knows each offer that a later page credits.
2. A shard has the store remember a rejection before it tells the hub, so a ticket finds every outcome that the inbox has shown.
3. A shard gets pages and look-ups in the store's one order, so no credit falls between them.

## Room

The old loop read offers itself when its helpers were busy, which made it acknowledge late. A shard's queue has no such brake. So the hub holds an offer's room before any shard
reads it. With no room it passes on only a mark of the letter, by which an open offer is still answered again. A flood therefore costs no reading.

Until the store has caught up, an offer is held and not shown, and the payer's head start moves to the other gateway. Held offers lapse by the ledger's proven time, so days of
reading the feed do not fill the room.

## What went wrong

| First idea | What showed | Now |
|---|---|---|
| Each shard's offers go into the inbox as they come | `SwampedPayeeTest` had offers run out in both of its bursts. A payer takes a verdict on a later offer as a sign that the earlier ones were reached, and so sent too many | `ArrivalOrder` puts each payer's offers back in order. The price is that a slow shard delays that payer's offers on the others |
| Only held offers are looked up again when the store has caught up | By reading: one that was rejected before that was never looked up, and its ticket would stay pending for good if its id had been paid long ago | All open offers are. `HostileLettersTest` fails without it |
| Verdicts gather for 6 ms before they are signed, as before | Their letters then wait up to 4 ms more to leave | They are signed as the letters leave, with no wait of their own |

`StarvedHostsTest` no longer lost an offer beside a bulk of 300. That is no cure: the simulator charges for each task, and a turn is one task. It still loses one beside a bulk of 1,000.

## What reading and writing cost

One thread ran each step in a hot loop, on 200 messages in the benchmark's eight dialects. Each row has only its own change. Figures are KB allocated, which repeat to within 1 KB.

| Change | Read an offer | Read a call, and write its offer | Read one verdict of five | Write a pacs.002 |
|---|---|---|---|---|
| None | 39 | 63 | 20 | 5.5 |
| Hash tokens through 256 bytes, and not through two growing texts | **20** | **44** | 20 | 5.8 |
| Read usual times by hand | 38 | 63 | 20 | 5.5 |
| Make no lists or tables for elements that a verdict leaves out | 39 | 63 | **4** | 5.5 |
| Close the XML writer wholly, so that it hands its buffer on | 39 | **54** | 20 | **1.6** |
| All, with no patterns for usual namespaces and dates | **16** | **31** | **4** | **1.6** |

The machine was crowded, so times are rough. An offer took 30 to 41 µs before and 21 to 27 after, and a verdict 4 to 5 before and about 2 after.
One buffer for each thread's short hashes cut a hash from 0.5 KB to under 0.2. A page of the inbox is written into one buffer of about its size, which cut 23 KB a payment to 10 in a running gateway.

The ledger holds these hashes for ever. The old and the new code gave the same hashes, fields and offers for 240 documents, and `QuickWaysTest` compares each quick way with the plain one.

I expected the times to matter more than they did. A payee could also skip the meanings of an offer, which only its payer uses. That was not tried: by the profile it would save under 10 µs,
and it needs a second way through the reader.

## In a running gateway

Five banks each had a gateway process, and the largest sent and received 1,200 single payments a second, with no TLS. `bench --via messages --rate 2000 --dominant-bank 0.6` ran for 45 s after 50 s of warming.
Allocation is from 20 s of the flight recorder's samples. Each row is one run, on 32 cores with a load of 70 to 170, so CPU times are far above a quiet machine's. Figures are for one payment sent and one received.

| Build | KB | Of which the bank's own thread | CPU, ms | That thread's cores | Time-outs |
|---|---|---|---|---|---|
| Before the new engine | 463 | 154 | 1.91 | 0.52 | 0 |
| With the payee's machine, the quicker `ref` and names, and the old payer | 296 | 34 | 1.60 | 0.16 | **17,759** |
| With the new payer and store too, and the changes above but for the patterns | 179 | 24 | 1.38 | 0.12 | 0 |

In the second run the load reached 170, the members changed views three times, and the largest bank's gateway refused calls as overloaded. It served only 850 a second, and its figures are for those. I take the machine for the
cause, but did not show it.

**The goals of 60 KB and 0.3 ms are not reached, and 15,000 a second was not tried.** The profile is now flat. Of the 179 KB, the two readings of XML and that of the verdict take 41, the answers to calls 13 and the pages 10.
The rest is spread over names, routing, letters and HTTP. The bank's own thread takes under a tenth of the CPU, but cannot be shared out, so I guess that it is the next limit: it also checks the payees' signatures and seals every frame.
