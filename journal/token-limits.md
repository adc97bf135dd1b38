# Limiting a token, and signing off

## The problem

In a trial of 5.0.0, one call with the payment application's token sent an account's whole balance to another bank. A list of accounts and a largest amount need no state. A sum for each day does,
and a bank's two gateways must share it through takeovers, crashes, wiped disks, ceremonies and wrong clocks.

## Options for the sum

| Way | Why not, or what was chosen |
|---|---|
| A count at the writer | It is exact and adds no wait, but only while one writer lives. No operation on the chain names its token, so a new writer needs a record beside each payment anyway, and must read the day's chain before it signs. A writer of 5.0.0 would count nothing. An offer would be refused only after its payee had accepted it |
| Half the sum for each gateway, on its disk | A wiped disk forgets, and a gateway that serves alone has only half |
| Rows mirrored between the twins | A twin that is cut off cannot know what the other has spent |
| A claim for each payment, as returns have | Each payment would wait for a second write, and a new gateway would fetch a receipt for each payment of the day |
| A claim in the payment's own submission, with rivals | A submission is not atomic. A takeover can keep the payment and void the claim behind it. With the claim first, nothing makes the payment depend on its having won |
| Slices alone | A resend at the other gateway counts again. `replayed` cannot tell who has paid, since it may be that no call ever hears `false` |
| **Slices, and a mark for each payment that nobody waits for** | It needs no disk, no new letter and no new rules, and works with a writer of 5.0.0 |

Only the last was built, so the others have no figures.

## The rules

1. **A gateway pays only out of its hand.** It fills that by a claim at the next place of a row on the bank's chain. A claim says how much is drawn in all, so only the last need be read.
2. **Whoever takes a payment's amount writes its mark,** under an id from the payment's id and amount. If another has written it first, the amount goes back into the hand. A payment whose mark exists, or whose id has a certified outcome, takes nothing.
3. **Whoever first writes the release of a payment that can never be paid gets its amount.** A payment with no outcome is never given back, since the other gateway may rely on its mark.
4. **A hand belongs to one day and one lineage.** The day is from ledger time that a quorum confirmed at most 3 s ago.
5. **A hand is small:** about a second's spending, and nothing once a sixty-fourth of what is left would not serve eight payments. So the end of a sum can be spent to the last unit.

`model/sums.py` checks the first three and the lineage, in four scenes of up to 135,000 states. Each of nine weakenings breaks it. Two of them held at first, because their scene had only one payment
that could still be paid, so it got a third.

Holes that were found before the code was written:

| Hole | Cure |
|---|---|
| An id that is open passed as a resend. A caller sends 0.01 and a million under one id, and a takeover voids the first | Only a certified outcome passes |
| A caller uses a mark's id up itself, and is not counted | Marks' ids come from the bank's salt secret |
| A caller cancels a place of the row. Cancels of reserved ids were allowed | A part of the reserved ids is closed to cancels too |
| A token for one account accepts another's offer, and names its own account | It may give no verdict |
| A copy with another id is counted, and only then stopped by the writer | A limited token's payment first glances at all its names |

## Where the limits stand

In the settings, they would be refused by 5.0.0 as unknown fields. But a running gateway then keeps its last settings, and so goes on admitting that token with no limits. In the token's own file they cannot be
parted from the secret, and 5.0.0 takes the whole file for a secret that no header can carry. With a real writer of 5.0.0 and a new spare, the old one answered 401, and the new one paid 6.00 and 4.00 of a sum of 10.00
and refused 5.00 and 0.01. That trial also showed that `gateway limits` stopped at the old gateway's 404, so the commands now go on to the next.

## What it costs

One gateway process served five banks on a crowded machine, under `bench --via messages --rate 600 --declines 0 --seconds 20`. All five tokens had a sum, or none had, in turn.

| Tokens | Gateway's CPU for a payment, ms |
|---|---|
| No limit | 3.75, 3.11, 3.47 |
| A sum for each day | 3.37, 3.34, 3.73 |

The difference is below the noise, and no answer was wrong. The waits say nothing on that machine. By their layout, a mark is 27 bytes on the ledger and one id in the index. The nodes' CPU, the garbage, and the wait of a lone payment were not measured.
A first run left 1% of the payments unfinished. Those were the benchmark's overdrafts, which exceeded the sum of 900 billion and were rightly held.

## What it does not do

- A killed gateway loses its hand for the day, with the amounts whose marks had not been written. Marks ahead of their claim could close that, but one whose claim has lost its place must then count for nothing, which takes a receipt for each.
- A ceremony can void the count of a payment that is still in the queue. A row of the queue names no token, so nothing counts it again when the operator releases the queue.
- Limits bind a token, and not the payment key. That needs a rule of the ledger.

## Signing off

The mirror between twins could have carried it. A row on the chain needs no twin to be up, outlasts the loss of both disks, and orders two opposite calls. A gateway looks at its own index for the next place four times a second.

The first version looked only while the gateway listened for offers. A test of real processes then restarted a gateway that had hardly been used, and it stayed deaf: the bank's system is down while it is signed off, so nobody polls. Now
such a gateway looks every five seconds, and begins to listen once its bank has signed off.

## A model-run check by another author

Two runs of 100 s on real processes had four limited tokens, each used at both gateways of its bank. They sent single transfers, arrays, pacs.008 by both routes, and resends. They also raced one id with two amounts, with itself and with its cancel, and resent
a declined cent with a larger amount. Meanwhile gateways were killed, paused, stopped and wiped, and the leader was killed.

The ledger's export had 4,139 payments of those tokens, and none from another account or above `max_amount`. No sum was exceeded. Three of the eight came within 1% of their limits, and one reached 2,999.96 of 3,000.00.
A bank that had signed off still rejected offers after both its gateways were wiped.

The faults cost room: the busiest token had 30,793 counted and 22,045 paid. Many calls had a time-out of 1 or 50 ms and were never resent, and those stay counted. Holds, returns, midnight and a ceremony were not tried.
