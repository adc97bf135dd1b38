# Returns that never exceed their payment

A payment may go back in parts. Two parts can reach two gateways at once, a resend may have a new `MsgId`, and a gateway can be wiped between any two steps.
The ledger's rules know nothing of returns, and all that they give is that a bank uses an id once.

| Option | Operations | Outcome |
|---|---|---|
| A sum kept by the gateway | 1 | Lost with a wipe, and a spare has another |
| A new kind of transfer that names its original | 1 | Every member would need every credit by id for ever, for a rare operation |
| The transfer itself under the first free id of a row, `hash(original, 1), hash(original, 2)` | 1 | Holds the limit. Reasoned through and not built: see below |
| **A claim in that row, and the transfer under an id from the `RtrId`** | 2 | Chosen |

The third was the first plan. Its id does not follow from the message, which every rule of the settler assumes. A corrected resend has another seal, so it would take the next id and pay
twice, unless the seal gave up some of its hash for the `RtrId`. A pending answer could not give the id. And each rejection would lengthen the row.

With claims the settler is unchanged: a return is an ordinary instruction, whose obstacle may be `above_original`. The price is a second operation and the claim of a lost gateway, which
holds its amount. A later part waits for it, and after 7 s cancels its id. Passing over it without the cancel is one of the six weakenings that `model/messages.py` refutes. The rules hold in all its 2,430 states.

**Asked or not.** Offering a return like a payment would give its message the same guarantee of arrival. But a credit from a bank that does not listen could then never go back, and those unasked
credits are the ones that most need it. So a return is paid at once, and its message follows until it is taken. The same courier carries recalls.

**One reader.** A pacs.004 or pacs.009 is rewritten as a pacs.008 and read again. That costs a second parse on a rare path, and saves two more tables of fields with their own content hashes.

**A return with no name.** Fedwire's and CBPR+'s public returns have no `RtrId`. At first a resend under another `MsgId` was a second return, and on real processes it paid twice.

| Option | Outcome |
|---|---|
| An id from its content | A true second part would be told `ACSC` and move nothing, and a rejected one could never be tried again |
| A hash of its content in its claim | Nodes could test guesses at the message, and a salted hash differs between gateways with two secrets |
| **A mark of its date in its claim** | Chosen. One of each amount and date is paid, and another is `RJCT AM05`. Two equal parts on one day need a `RtrId` |

**Where a message waits.** At first it was in both gateways' memory, which covers the loss of one. But two banks often share a process, and a plain restart lost the messages of paid returns.
Both now keep a file for each, and the sender syncs it before it answers. The index of credits was no place for them, since it has no log and is dropped on any damage.

**A bank that does not listen.** A pacs.009 needs the payee's gateway, which names the account. If all 1,000 banks listened, each would pay for an index and two frames a second to each standby.
So the payer knocks through a member, to which every writer is connected anyway. The woken gateway stops after ten minutes and deletes its index, or one bank could wake all for good.

**A cover has its announcement's UETR.** If the cover took another id, it and a plain pacs.008 could both be paid, as the model shows. So the announcement's cancel takes the other id.

**A `TxId` beside a UETR.** At first the payer's gateway only noted the pair, which gave wrong answers at the others. [finding-originals.md](finding-originals.md) has what replaced that.

**Wrong guesses.**
- A return's id came from the name that it gave its payment, so one `RtrId` paid twice, by UETR and by place. It now comes from the credit that is found.
- The payee's reason was masked by the end of the seal's hash, which needs the message. A pacs.028 has only the id, so it could not have given the reason. The mask now comes from the bank's secret, and travels in the voucher.
- The first tests gave the returning bank no other money. With the check of open claims removed, the return too many then failed for lack of funds, and the simulator saw no broken promise. They now fund it.

**Cost,** from one run on a busy machine with four members. One return took 0.09 s, and 500 of different payments in one message 0.23 s. Forty parts that raced for room for twenty took 1.1 s.
Each part reads all earlier claims, so 100 parts of one payment took 5.9 s. Hence the limit of 100.
