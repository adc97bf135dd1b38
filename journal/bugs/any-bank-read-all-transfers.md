# Any participant could read every bank's transfers

**Found by** a model-run review of 4.0.0, and shown on real processes by a model-run test of what one bank can do to the others.

**How it showed.** A bank with no node asked `BatchAt` for each height with its own gateway key, and got every batch whole.

**Cause.** Each question brought its own check of the asker, or none. The HTTP API did filter, but in the asking bank's own process.

**Fix.** No answer leaves a node unless `Disclosure` permits it, by a switch over all kinds of question that has no default. A bank
gets its own batches whole. Of another's it gets one operation with its proof, and only if that is in its feed.

A payee also needs the receipt of a cancel, a decline or any other use of an id that was offered to it, and a node knows nothing of
offers. So the payer's letter now carries a *pass*, a hash of the operation and its batch's signature, for which a node shows that one
operation. The payee keeps it with the outcome, so it can fetch the proof later without the payer. A day's closing time, which was
read from another bank's receipt, now comes from the block's result.

**Before the switch** a gateway of 4.0.0 can read only whole batches, and a thief would claim to be one. A new node gives another
bank's batch only where such a gateway has cause: the operation names the asker, is a cancel, or begins a day's last block. It cannot
see the cause for another use of an offered id, so each bank also gets eight other batches, and one more every 10 s. Nodes of 4.0.0
answer everything.

| Not chosen | Why |
|---|---|
| The id as the pass | Ids can be guessed, and a third bank knows the UETR of a payment with two legs |
| Showing every cancel | Its reference holds an unsalted hash of the rejected message |
| Sending the whole receipt in the letter | The payee would have to store kilobytes for each rejection, where it now stores eight bytes |

**Cost.** Each of a payee's receipts is a question of its own, where one used to bring a whole batch. For a block that is not among
the newest 4,096, the node decodes the block for each. The payer's letter leaves only after the COMMIT certificate. An SDK program's
`receiptAt` no longer gives an operation that is neither its bank's nor in its feed.

**Tests.** `DisclosureTest` asks every kind of question as a stranger, and fails if a kind is missing from it.
`ParticipantsQuestionsTest.aParticipantCannotReadTransfersBetweenOtherBanks` is the review's.
