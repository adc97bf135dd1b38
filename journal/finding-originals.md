# One answer at every gateway

## A `TxId` beside a UETR

Only the gateway that offered a payment noted its `TxId`. Any other answered a pacs.028 with an earlier rejection of that `TxId`, and a pacs.004 got `NOOR`.

| Option | Outcome |
|---|---|
| Never say `RJCT` to a bare `TxId` | Schemes with no UETR would never learn of a rejection |
| A pointer on the ledger for each payment | Twice the operations, and the payee's feed does not show it |
| The payee notes what it is offered | Lost with a disk, and blind to `/v1/pacs.008` |
| **8 bytes of the `TxId`'s id in the seal** | Chosen. Both banks index it from their feeds |

Such a seal keeps 144 bits of hash, not 208, so a payer could make two messages for one with 2^72 work. Nodes can test a guess at the `TxId`, as they can with no UETR.
A request by `TxId` waits until its gateway has read the bank's feed.

The feed does not show a copy that still waits for its verdict. So a copy that finds its `TxId` rejected first cancels a *sequel* id, at no cost to other payments.
A spare whose index lacks the rejection does that only after the verdict, though still before the transfer.

A return by `TxId` now takes its id from a UETR, while its `NOOR` is under the id of its text. `model/messages.py` shows it both paid and rejected after 28 states.
With a pointer from the one id to the other, the rules hold in all 101.

## Two secrets, two refs

A ref cannot both follow from the feed alone and from the message alone, or nodes could test guesses at messages. These were weighed by argument:

| Option | Outcome |
|---|---|
| A ref of payer, id and amount | A corrected message has the same one, so the wrong customer could be credited |
| A ref of the content | A new gateway of the payee could not match a credit, and would need the payer's word |
| A spare gets the secret from its writer | Misses gateways that never meet |
| **The first offer deposits the secret on the ledger, locked by the payment key** | Chosen. One cancel for each bank and key |

Gateways that differ in both key and secret share nothing to agree by, so `paid_under_another_ref` remains for them. A bank with no deposit pays one look at its index for each `/v1/pacs.008` request.
