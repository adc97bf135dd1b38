# A horizon for what messages leave

## The problem

A bank's store had 265 bytes for each payment by message, for ever, and as much again in its backups. A gateway with no backup read the bank's whole feed before it took an offer.
A restart ceremony read every credit. The manual's sizing left most of this out.

## The default

| Scheme | Rule | Source |
|---|---|---|
| Pix | A return within 90 days of settlement | The central bank's API, version 2.9.0, and [PayPal's manual](https://developer.paypal.com/limited-release/alternative-payment-methods/pix/manage-pix-payments/manage-refunds) |
| SEPA | A return within three business days | [Mambu's manual](https://docs.mambu.com/docs/sepa-credit-transfers/) |

So the default is 100 days: 90, three for dates, and a week for late resends. The least is 45, since a queued payment waits 30 and a message 7. The search found no scheme's own text on how long it
looks for duplicates, nor SEPA's on recalls. From memory those are days, and 13 months for a customer's request. The second would take four times the disk for rare cases, which a place serves.

## Answers

Every answer goes by the *floor* that the store has really trimmed to, and none by the setting. That covers twins that differ, a raised setting, a restore and a wrong clock at once.

| Trap | Cure |
|---|---|
| A forgotten credit's return is `NOOR` | That needs a date above the floor |
| A later cent under the same id draws the return, or gets it `AM09` | An old date needs the place, whatever the store has. With no date, a misfit is pending |
| A paid return's resend skips the wait for its message's second disk | Its payment's id comes from its text. If that cannot give it, the mark of a kept message decides |
| A status rests on the one leg that is left | An old leg is final only if it is singled out |
| A payer that signs by hand shows a later cancel of an id that has paid | An old ticket takes only a credit. An honest old rejection stays 202, which is the price |
| An unacknowledged credit is never told | Below the floor the feed alone tells it |

The study proposed never to trim above the inbox's mark. But a spare that nobody polls never moves its mark, and its disk would fill. Telling from the feed also lets a gateway with no backup and
no mark begin at the horizon. It loses only the check that a credit is its payer's first under that id, which a forgotten id loses anyway.

## Trimming

| Way | Why not, or what was chosen |
|---|---|
| Scan and delete | Random keys are in every file, so only a merge of all frees the disk. Each such merge uploads the whole table again |
| A log of ids by height, to delete by | About 40 more bytes for each payment, and the same merge |
| Drop the oldest sorted run, or filter in merges | RocksDB's Java API has neither |
| A column family for each period | Each has runs of its own to ask. The salvage of a log needs the logged tables to be fixed |
| **Keys begin with a volume's number, and parties' with their height** | Whole files go, and nothing is rewritten. A ceremony begins a volume, and so reads no row |

`StoreCosts` ran side by side on a crowded machine, once each, with 1.2 to 1.8 million payments in the store. These are µs of CPU.

| | An offer's look-up | Its credit, with a second look-up | Merges |
|---|---|---|---|
| One volume | 6.9 to 8.2 | 10.8 to 12.4 | 9 to 18 |
| Three | 10.9 to 13.6 | 14.0 to 17.9 | 6 to 26 |
| Three, with at most four runs | 10.2 to 12.6 | 14.7 to 16.9 | 8 to 17 |
| The same, with the newest filters pinned | 10.3 to 12.6 | 14.2 to 16.5 | 7 to 21 |

**The goal that a look-up be no dearer is missed, by about 4 µs.** Fewer runs were to pay for the two further volumes, and gained too little. Whole filters halve a probe, but beyond memory each miss
would read one. So the store now remembers the ids that it has just missed, and their credits need no second look. In a later run the credit took 5.2 to 5.6 µs and the look-up 13.1 to 14.2, so the two together cost what they did with one volume.
A trim held the store's thread for 62 to 131 ms, which is its flush, once in 50 days.

## A test that read no damage

`DamagedStoreTest` flipped a bit of the credits, opened the store again and looked each credit up. But all stores of a process share a cache, and RocksDB knows a block by an id in its file. So the look-ups
came from memory. A new test that demanded at least one failed look-up showed this. Each start now has an empty cache, and that test flips 40 bits of each table in turn.
With `multiGetAsList` put back, which calls a damaged row absent, it fails, and so do five of the eight seeds.

## On real processes

Five nodes and a gateway had their clocks moved by 51 and 101 days. Returns, statuses, resends, a ticket and an old-dated offer got the manual's answers, after a trim and after a rebuild with no backup. Two first tries
trimmed nothing. A gateway that reads months in one page begins no volume within it, and running nodes do not follow such a step. Both only keep more.

## The sizing

By the method of [the earlier count](one-store.md#what-it-costs), under version 5, a message leaves 539 bytes at its two gateways: 257 of ids, and 282 in the stores. The reservation's id is gone.
**The goal of 280 is missed.** Only the 257 stay beyond the horizon, so a year's messages average about 350 at its end. The record of payments is not counted.

The drill `sizing` replaces `gateway-growth`. Its history is made up, since 5 million messages take half an hour to pay. It evicts the gateway's files from the page cache, which needs no control group.
On a machine with nine times as much work as cores, the larger gateway served 75 of 500 messages a second, and the smaller had served all at a lower load. That run says nothing of the gateway.

## An independent check

Four members and two gateways of four banks were founded on version 4, switched after 200 days, and moved on by ten more steps of 51 to 101 days. A checker compared 2,958 answers with each payment's first: resends, renamed and
redated copies, other banks' copies, returns by id, date and place, statuses and tickets. The twins had horizons of 100 and 200 days, then 400, then 100 and 45. It also covered an old backup, no backup, a clock 400 days ahead at one gateway,
and a ceremony that voided blocks. No final answer was false. Four steps ran under a load of 2,270 payments with eight kills, which were timed at random around the trims, and every balance and outcome was right.
It found [one bug](bugs/old-message-is-never-delivered.md).

A paid return that is sent again with a place added is `RJCT AM05`, `id_reused`, with a note that it has applied, as is any resend with other content. The checker first counted that as false, also before any trim, and then allowed it.

An old rejection's ticket stays 202, and is now a known issue. Only a read of up to 35 days of the feed could rule out an earlier credit, and a false `RJCT` would be worse than no answer.

The slow run of the drill was repeated with 3.5 million messages each way, which are 1.9 GB, and the threads' counters were read. Each row is one run of 10,000 payments at 500 a second, with the files evicted from the page cache.

| History | The machine's load | Served a second | CPU, s | Waiting for a core, s | The store's thread: CPU, s | Its reads |
|---|---|---|---|---|---|---|
| Hardly any, just started | 113 | 479 | 34 | 159 | 3.2 | 4,564 |
| 1.9 GB, just started | 233 | 307 | 40 | 209 | 4.4 | 7,801 |
| 1.9 GB, the next run | 206 | 497 | 21 | 111 | 3.1 | 7,895 |

So the history adds a third of a read to each payment, and little CPU. The threads waited five times as long for a core as they ran, and the same gateway served the load once its code was compiled. The first guess, that the filter of ids
was still being built, was wrong. These filters fit the cache. One that does not, from 75 million credits on, has not been measured.
