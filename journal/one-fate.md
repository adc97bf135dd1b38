# Copies share one fate

## The problem

A bank refunds a *payment* when it hears `RJCT`, but `RJCT` proved only that one *id* was used. Independent tests of the design and of a bank's daily use showed, with no fault at all, a copy that was rejected while its original paid, and a late copy that paid after a refund.
Earlier fixes had each cured one spelling of this. The cause of all was that only an applied transfer took a payment's names.

## The rule

Whatever ends a payment takes its names, in the operation that ends it. The bank's writer signs such an operation only while no copy holds any of them, and signs no copy afterwards. So one receipt shows that no name has paid or can pay.
`Finality.of` reads that from a receipt, and only its case `Dead` is `RJCT`. `model/fates.py` was written before the code. It holds in all its 20,992 states, and each of seven weakenings breaks it.

| What ends the id | How the names are taken |
|---|---|
| A declined transfer | The index enters the names that its seal has anyway |
| A rejection | Its cancel has a long seal with the names |
| An abandoned offer | Any gateway reads the text from the record, and rejects it as a late resend |
| A cancel by id, an abandoned offer with no text, or other content under the id | A second cancel, the *closing*, carries the names. Until then the answer is `PDNG`, `copy_may_pay` |

## Options

| Option | Why not |
|---|---|
| Claim the names on the ledger before each offer | It adds a round of consensus to every payment |
| A pointer for each name, as version 3 of the rules had | It costs 3 to 11 operations for a rejection. A decline is known only from its certificate, so a copy could slip in before the pointers, and a pacs.028 could not judge from one receipt |
| Enter an unpaid payment under the same ids as a paid one | The first holder keeps a name, so a rejection would hide the new try that pays. A gateway of an earlier release takes such a holder for no copy, and would pay twice. Ended names therefore have ids of their own |
| Send the ended ids to the writer as further rivals | It doubles the heap and the spare's traffic for each transaction. The writer instead looks at both ids of a name |
| Reject the copy of a rejected payment too | The model refutes it. A copy with no UETR is also kin to a new try under a new UETR, which may pay. Taking that copy's names would stop the new try |
| Do not offer a copy while its original is on offer | It needs a question to the writer before every offer at a spare. Holding back only the copy's *rejection* costs nothing on the usual path |
| Put the names in the ticket | Its layout is released, and has 16 bytes for the payer |

## What it costs

- Each name that a payment looks under is two probes of the index's filter in place of one. That was not timed.
- A rejection's cancel grows by 8 bytes for each name and one more, and the index by an entry for each name.
- Other content with the paid amount under a paid id is now `PDNG` for good, where it was `RJCT AM05`. A correction of a creditor cannot be told from a converter's change.
- A new try of a rejected text that had no UETR needs a new `TxId` too.

## What it does not do

- The writer knows its own offers, and each gateway knows its own. An original that is on offer at a spare does not hold back a copy's rejection at the writer. The payment is then rejected as a whole, and the original is held.
- `POST /v1/transfers/{id}/cancel` speaks of an id. It has no text, and so cannot know of a copy.
- Rejections by earlier releases took no names, and their word stands. An index that an earlier release wrote also lacks the names of this release's rejections, as an independent test of the upgrade showed.
  A gateway now [reads its chain again](bugs/index-lacks-rejections.md) for those. Pointers under the paid names would bind both releases, but need a second round for each rejection until the switch, and were not built.
- A resend under a new `MsgId` takes that message's name only if it has no `TxId`. With one, a copy would have to lose both its UETR and its `TxId` as well.
- A text whose debtor is unknown neither takes nor looks under the name that has the debtor's account. That matters only to a copy with no UETR that also gives its agent by another kind of identifier.
- The model has no returns, and one text for each id. An independent reading found the resend under a new `MsgId` through that gap.

## Wrong guesses

- I first sent a queued payment's closing as one of its transfers, which only the writer signs. A resend at the spare then stayed pending, which `QueueTest` showed.
- I expected the older checks to pass unchanged. `IdentityTest` had counted `RJCT AM05` for a transaction whose copy had paid as its final status, which is the very bug.
