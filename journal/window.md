# The ledger credits a payment once

This is the design of version 5 of the rules, and `model/window.py` is its model. **The product does not have it yet.**

## The problem

With a round trip of 20 ms a payment by message takes 193 ms. The payee's reservation takes 105 of them: 42 for a round of
consensus, and 63 until its feed has reached that height. With the reservation left out, the wait was 88 ms. The reservation
exists only so that two banks cannot both pay one payment, and the ledger can check that itself.

## Options

| Way | Median, p99 in ms | Why not, or what was chosen |
|---|---|---|
| Reserve as the offer arrives, while the payee's system thinks | 189, 232 | It hides the reservation only behind a slow system, and every offer then costs the payee an operation |
| Reserve, but do not wait for the feed | 130, 153 | It misses a copy that was paid unasked in the last 100 ms, and still takes two operations |
| The transfer names the term of the payee's writer, which keeps its acceptances in memory | 88, 106 | With no reservation, 73 of 90 copies that had just been paid unasked were paid again. A takeover at the payee rejects acceptances that have no rival |
| The payee submits the payer's signed offer | Not timed | A bank would be debited outside its own chain, so paying an id once would move into the ledger |
| **The ledger keeps a window of recent sealed credits** | As the third row, by its trips | Any gateway accepts alone. In a prototype of the table it took 7 to 8% of a core and 50 MB at 60,000 credits a second |

The existing `ExpiringTable` took over 110% of a core for the same work, so the window needs a queue of records and a derived
hash index.

## The rule

All banks give one payment the same id, which is its UETR or comes from its `TxId`. So the key is the payee's bank and that id,
and no new text reaches the ledger.

**The payee.** An acceptance signs two more values. `seen` is the height through which this gateway has every credit, and has
found no copy. `branch` is 8 bytes of the hash of the last switch or restart block. The gateway takes `seen`, `branch` and the
version of the rules from one proof of its feed.

**The transfer** is of a new kind, which cannot be linked. It carries `seen`, `branch` and a `match`, which is *half* with a UETR
and *equal* with only a `TxId`. A payment with neither name stays a transfer of the old kind, since nothing can be told of it.

**The window** lists each applied, unlinked transfer that has a long seal, whether or not its payee was asked.

- It has one entry for each payee, id and payer. With one for a payee and id, a cent would hide the true credit.
- Its clock is running time. A block adds its step of ledger time, but at most 500 ms, so that an outage ages nothing. It adds
  at least a little, so that the window still drains while ledger time is ahead and stands still.
- Entries go at an age of 10 s, a whole block's at a time. The `floor` is the height of the last block that went, and begins
  at the switch.
- Each payer has a quota of entries. Nothing is dropped early to make room. Over its quota, a transfer that was not accepted
  pays and is not listed.

**The checks** come after all others, and a decline uses the id up as any other does.

| Outcome | When |
|---|---|
| `already_credited` | An entry of that payee and id has at least half of the amount, or for *equal* that amount. An entry of the same payer always counts, since only a bank that signs without a gateway can have one |
| `acceptance_too_old` | `branch` is another, or `seen` is below the `floor` |
| `quota_exceeded` | The payer has no room |

**The payer** avoids the last two. It takes a verdict for silence if that has another `branch`, or a `seen` below the height that
the payer had proved 2 s before. It then repeats the offer, and the payee signs anew. A new writer does the same for a transfer that
its opening has made void. The writer counts its bank's sealed transfers above the proven `floor`, those not yet ordered too, and
waits at its quota.

**The switch.** An acceptance of version 4 can still be paid after the switch, unchecked. Each rests on a reservation at or below the first
height of version 5, because its gateway waits for the feed to reach that reservation, and the feed then shows the switch. So a
gateway of an upgraded ledger looks the payment's first reservation up in its own index of ids, once that has passed this height. As a
rule there is none, and it accepts at once. Otherwise it waits until the holder's acceptance has lapsed, as it does today. It never
writes a reservation again.

**A ceremony.** Under version 4 a batch from a voided block can be ordered again, until its bank's next opening applies. Under version 5 the restart's
block closes every bank's chain, and an opening names the number of restarts. Closing alone is not enough, since a voided opening names the last one that was kept, and so
would apply again.

## What cannot be promised

1. A plain transfer or a posted hold under the payment's id no longer stops an offer if it is credited after `seen`. The same goes for a
   sealed one that was paid unasked by a bank over its quota. The model bounds the gap by the payer's 2 s, and it is usually about
   100 ms. Listing every plain transfer would more than double the cost of executing one, by a guess. The gateway is to raise an
   alert when its feed shows both.
2. A signed transfer that is ordered more than about 7 s of running time after its verdict can be rejected before a longer deadline.

## What the model changed

| First idea | What was wrong | Now |
|---|---|---|
| Keep reserving until the feed is two hours past the switch | It holds in a model, but rests on no acceptance lasting over 61 minutes, which the payee checks by its own clock. It also keeps the old wait for those hours | Look at the old reservations, and write none. That needs no clock |
| Look only at the reservations of version 4's own blocks | A gateway reserves in the first block of version 5, and has its feed only up to the block before. The model credits twice | The look includes that first block |
| At most 4,096 more entries go in a block than it adds, even within one height | The payer cannot tell from the `floor` which entries of that height are left. If it counts them all, a payer whose whole quota was in one block waits for ever | A block's entries go together |
| A block adds its step of ledger time, and no more | Ledger time stands still when it is ahead. Every payer would then reach its quota, and stay there | A block always adds some time |
| The payer counts its entries in the window | Its own unasked transfers that are signed and not yet ordered take the room first | The writer counts those too |

The least step is still to be measured. Blocks can be 4 ms apart, so a step of 1 ms lets no honest or lying leader age the window faster than real
time. But it would hold each payer to a quarter of its usual rate or less while ledger time stands still.

## The model

It has twelve scenes, with up to 470,000 states each. Each scene must reach what it is for, such as a declined rival or an old acceptance
that pays after the switch. Each of 27 weakenings must break the very promise that it names.

The payee's gateways have no state in it: a verdict may rest on any earlier height. That covers any number of gateways, takeovers and
restores, and it made the search small enough to add plain transfers, payments with only a `TxId`, and the payer's duties. The model has one
id, at most seven blocks and one ceremony. It has no bytes, no releases of reservations and no horizon.
