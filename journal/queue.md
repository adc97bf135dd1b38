# A payment that may wait

This is the design of the payer's queue, and `model/waiting.py` is its model. [What was built](#what-was-built) is at the end. It needs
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
   A row says how many ceremonies its first gateway knew of, and only those from before the last are held. If the ceremony has voided the switch, the queue also waits for the next one.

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
scenes have up to 320,000 states. A queued payment is never lost, offered early, declined for lack of funds, ended before its deadline by silence, or paid
after its bank has heard that it ended unpaid. From every state it can still end, and can still be paid if it has the time and the money. Each of 22 weakenings breaks the promise
that it names.

It leaves a verdict's age to the other model. So a queued payment, like any other, can still be rejected if its signed transfer is ordered many
seconds late.

## What was built

The rows are in [the mirror](mirror.md), and a view has those that are open. A payment is in memory only for a *turn*: it is screened for its id, its money and its release, and given to the payer with an offer that stands for 7 s.

| Question | Chosen | Not chosen |
|---|---|---|
| Who offers | Only the writer. A spare with a payment that is due asks the writer a question twice a second, and so takes over if that is gone | Any gateway, as the model allows. Both would offer everything, and the check of the money would need a new letter to the writer |
| When a row has ended | Once its id is used. One that a copy has settled gets a cancel of its own | A mark for the others, which a twin could not derive |
| The pace | A window for each lane, which grows while the quickest payment of a round is within 50 ms of the quickest ever | The pace of instant offers alone. That lets a second's work stand at the payee, and an instant payment would wait behind the page in hand |
| Finding the next payment | Two places in each lane on the disk: the first that has had no turn, and a pass over those left before it | A time for each payment's next try, which is a write for each failure |
| A payment with no deadline | 30 days from its stamp or its date | None. A payee forgets its credits at [its horizon](../docs/horizon.md), and the row needs a last day |
| What is not urgent | The service level `NURG` | `InstrPrty` of `NORM` too. That is the usual priority, and says nothing of a sender's wish to wait |
| A dated payment that is stamped anew on its day | A filter of 1 MiB finds its row | A look at the disk for each instant payment with a date. With neither, that resend would be rejected after 7 s |
| A pacs.009's answer | It waits up to 7 s for its first turn | Up to 2 s, with which a busy machine answered `queued` where 5.0.0 had said `ACSC`. Or `queued` at once. Nearly all are paid in a moment, and their callers would have to ask twice |
| The hold | Only rows from before the ceremony | The whole queue, as first modelled. A bank's first pacs.009, a month after a ceremony, would have waited for an operator |
| One disk | `queued_on_one_disk`, and it still goes, as a return does | A refusal, which would stop every pacs.009 of a bank with one gateway |

None of the other ways was built.

### What went wrong

- **`certifiedAmong` and `knownAmong` both count ids that are only open.** Ending a row by either would have lost a payment whose transfer a takeover voids. Reading their code found it, before any test.
- **Seed 1 of `QueueSeedsTest` lost two queued payments.** The mirror halved its random number to make a life's name, and the simulator numbers lives in sequence, so two lives wrote one log. It now masks the sign. Real numbers were random in either case.
- **Older tests of version 5 used a pacs.009 as an offer that needs no system,** and expected its 7 s. In the simulator a payment therefore waits only where a test asks for that.

### Figures

`testkit/drills/payroll` ran four members, a standby and three gateway processes, with 20 instant payments a second between the same two banks. The payer's writer was killed and wiped after a third, and its successor was killed after two thirds.
Each row is one run on a shared machine of 32 cores, and every one paid each salary once and rejected no instant payment. **The machine was crowded, so the times decide nothing.** The instant payments from 7 s before a kill to 10 s after it are left out of the waits.

| Salaries | Payee's system, ms each | Machine's load | Queued in, s | Paid in, s | Instant median and p99 before, ms | Beside the payroll |
|---|---|---|---|---|---|---|
| 20,000 | 0 | About 50 | 3.5 | 17 | 32, 72 | 79, 227 |
| 100,000 | 0 | 40 to 80 | 21 | 93 | 44, 112 | 75, 323 |
| 100,000 | 0 | 220 to 360 | 63 | 273 | 889, 1,299 | 369, 2,004 |
| 5,000 | 7.7 | 80 to 215 | 1.8 | 74 | 72, 163 | 162, 1,043 |

The first row is of an earlier build, and its second kill came with only 217 left. So a payroll adds about the 50 ms that a lane allows itself, and more to the tail. The last row is the case that had lost 4,252 of 5,000.
Not measured: the CPU and the disk for each queued payment, a queue of a million, many lanes at once, and the mirror by itself at 15,000 rows a second.
