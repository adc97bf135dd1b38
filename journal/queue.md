# A payment that may wait

This is the design of the payer's queue, and `model/waiting.py` is its model. **The product does not have it yet.** It needs
[version 5 of the rules](window.md), because a gateway of 5.0.0 would reject a queued payment's resend as late, and so use its id up.

## The problem

Every message is an instant payment, with 7 s from when it is due. Of a payroll of 5,000 to a payee that answers 130 a second, 4,252 were
rejected for good, and each needed a new UETR. A pacs.009 was rejected for good when its payee's gateway was down for 7 s, or when the money
came a moment later.

## Options

| Way | Why not, or what was chosen |
|---|---|
| Raise the limit of all messages to an hour | All of 3,000 were paid in 60 s, but instant payments to that bank went from 0.3 s to between 2.2 and 4.7 s |
| Each bank unpacks, paces and stamps its own files | All banks would build the same queue |
| A queue on the ledger | Every node would see which bank lacks money, and the state would grow with each payroll |
| The gateway makes a short offer again and again | Only the use of its id ends an offer, and a payee that asks about an overdue one has it cancelled |
| **The gateway stores the payment, and makes one offer with the payment's own deadline** | It repeats that offer with growing pauses, and the payee may forget it between them |

## The rules

1. **It is called `queued` only once two disks have it.** A row is keyed by its id and content, and never changes. It reserves no id, so the
   ledger decides between two contents.
2. **Each gateway fetches its twin's rows,** from a position that it keeps beside its own. A gateway that has lost its disk, or has an old one, is
   not whole until it has done so. If the sender kept the position, a restored twin would never get the row again. A position counts only within
   one life of the twin, whose disk may since have been replaced. So after either has started, they compare all their open rows.
3. **A row's status is derived from the ledger, and the row outlives its outcome.** A ceremony can void that outcome.
4. **Any gateway that has the row may offer it, once it is due.** Silence ends nothing. Only the payment's own deadline does, by a cancel.
5. **The writer checks the money as it signs.** It does so again whenever it signs a lost transfer anew. It takes what a proof says can be spent, which is the balance less its holds.
   From that it takes every transfer, hold and redemption that it has signed and that the proof's height lacks. Only the bank's own
   chain lowers what it can spend, so the transfer cannot be declined for lack of funds. The proof must be from after the writer's opening and after
   the last ceremony. If the money is short, the verdict is dropped, and asked for again later.
6. **A cancel uses the id up on the ledger.** Deleting the row would be undone by the twin or by a backup.
7. **After a ceremony the queue waits for an operator,** who first has the bank cancel every payment whose unpaid end was voided, be that a cancel, a rejection or its deadline.
   The release is a cancel on the ledger, under an id that comes from the restart's block. So no disk has to remember that the queue is held.
   If the ceremony has voided the switch, the queue also waits for the next one.

The order among waiting payments, and their pace, cannot affect these promises, and are not in the model. Instant payments go first at both banks. Each
payee has a lane, and a small payment may pass one that lacks funds.

## An attempt to break it

A model-run review found these holes in the rules as they were first written. Each is now a weakening.

| Hole | The run |
|---|---|
| Only voided cancels were repeated (`rejections`, `expiries`) | The bank hears `RJCT`, and pays its customer's order in another way. A ceremony voids the rejection, or takes ledger time back before the deadline. The queue offers the payment again, and it is paid |
| Nothing said where the hold after a ceremony is kept (`flag`) | A gateway on a new disk does not know of it, and pays what was cancelled |
| A position outlasted the twin's disk (`position`) | The twin's new rows lie below that position, and seem to have been fetched. The payment is `queued` on one disk |
| The writer took off the debits that it had signed "since that proof" (`since`) | One that was signed before the proof and ordered after it takes the money. The model had this right, and the rule did not |
| "A proven amount" and "debits" left holds open (`balance`, `transfers`) | A hold lowers what can be spent, and not the balance |
| A lost transfer was signed again unchecked (`resigned`) | The new writer signs an instant payment first |

It held that only the bank's own chain lowers what it can spend: posting a hold takes only money that was held. These cannot be promised, and were only argued:

- The ledger can still decline the transfer for good, as when an account is frozen, the payee's bank is suspended or another bank has paid it.
- The queue can spend the last money, and the next instant payment is then declined for lack of funds.
- Two contents under one id end together, at the earlier deadline.

## The model

It follows one payment through two gateways, two lost disks, a takeover, a competing instant payment or hold, late money, a cancel and a ceremony. Its five
scenes have up to 160,000 states. A queued payment is never lost, offered early, declined for lack of funds, ended before its deadline by silence, or paid
after its bank has heard that it ended unpaid. From every state it can still end, and can still be paid if it has the time and the money. Each of 21 weakenings breaks the promise
that it names.

It leaves a verdict's age to the other model. So a queued payment, like any other, can still be rejected if its signed transfer is ordered many
seconds late.
