# Two trips and no leader

Only one bank can debit an account, and its batches form a signed chain. So a member could answer a batch on arrival with a *promise*:
"I have synced this batch, I will back no rival, and its debits are covered by the certified balance less the bank's earlier debits".
A quorum's promises would be the bank's certificate, and ordering would follow as it does now. FastPay works in this way. This is a
study, and nothing of it is in the product.

## What it would gain

[`TwoTrips.java`](two-trips/TwoTrips.java) runs the real replica and gateways in the simulator, and times a promise for each of their
batches on the same clock, with a check, a grouped sync of 0.5 ms and a signature. There is one bank in each site, a light load and no
standby. Each cell is the worst bank's median, p99 and longest wait in a minute, in ms, for seed 1. Seed 2 agreed within 4 ms on the
reference deployment, and was not run on the national one, which needs a heap of more than 4 GB.

| Deployment | Ordered, from the call | Promised, from the batch's signature |
|---|---|---|
| Reference, calm | 34, 40, 44 | 21, 22, 22 |
| Reference, the leader's site dark | 45, 52, 224 | 21, 22, 22 |
| National, calm | 74, 83, 112 | 65, 66, 66 |
| National, the leader's site dark | 120, 141, 220 | 66, 67, 67 |

Add up to 6 ms of gathering to the last column. So the arithmetic's 25 ms holds, and a failure is not seen. On the calm national
deployment the gain is small, since the far site needs a whole round trip to a quorum either way. The promises are only timed: every
batch counts as covered, and they take no CPU from the ordering.

## What it would take

[`promises.py`](two-trips/promises.py) searches all 23,654 states of four members with one liar, one account, a bank that may sign two
batches for one place, one lost disk, and one freeze, takeover or swap. A certified batch must have paid, or still be able to. These
rules keep that, and each of ten weakenings breaks it.

| Hard case | Rule |
|---|---|
| A rival batch | A promise and a vote to order bind a member alike |
| A freeze, the other gateway's takeover, a swap | An ordered *fence* comes first. Members stop promising and report. A *drain* with a quorum's reports applies whatever any one of them names. Only then does the change take effect |
| The reports name rivals | Neither applies. The money is set aside until somebody shows a certificate, which only one can have |
| A lost disk | The member neither promises nor reports before the next drain |
| A deadline | No promise. Ordering may come after it, and execution cannot know that a certificate exists |
| Too many liars | Whoever promised a batch and reported otherwise is convicted: f+1 members, by counting quorums |

The obvious drain applies the rival that most reports name. That holds with an honest bank, and with no lying member. It loses a certified
payment to one cheating bank and **one** liar, and convicts only that one. A governor that runs a member is both, hence the money set aside.

My first model failed as stated, because it let a swap's newcomer sign in its predecessor's name. That was the model's fault. It has no
bytes, no credits and no second account, and it takes ordering for one step.

## Why it does not ship

- An instant payment and every payment by message have a deadline, so the payments that most want the time would not get it.
- A takeover of a gateway, a freeze and a swap would each take two ordered steps, where they take one now.
- The certificate has no height and index, so receipts, feeds and "never reordered" need new words. A payee's bank still learns of its credit from the ordered feed.
- Money that is set aside may stay so for ever, since nobody can prove that no certificate exists.

It is worth building as another `await`, for transfers with no deadline, if the wait through a dark site cannot be met otherwise.
