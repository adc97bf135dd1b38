# One identity for a pacs.008 transaction

## The problem

The ledger's key is (bank, id), and neither half followed from a transaction. The bank came from a directory that changes, and
the id from texts that were normalised otherwise than the content. Marks, claims, waivers, pointers and searches repaired that
afterwards, in about 2,200 lines, and copies still paid twice on a new ledger: a `TxId` under a new `MsgId`, and a UETR whose agent
gained a sort code after a move.

Now the id follows from the text, the bank from a dated register on the ledger, and `Decider` is one pure function.
[resends.md](../docs/resends.md) has the rules. `model/identity.py` came first: 50,000 histories hold, and each of 24 weakenings
breaks within 2,300.

## Options, and what the model said

| Question | Tried | Result |
|---|---|---|
| Does `InstgAgt` go into the id? | No. It picks the payer, and is content | A hub may add it, and the bank then finds the id used. At another bank it is another leg of the same UETR, which must pay |
| An `InstgAgt` that names no bank | Fall back on `DbtrAgt`, as 3.0.0 did | Pays twice within 111 histories: its first entry takes the transaction from one bank to another. So it waits |
| The id of a `TxId` with no date | No date in the id | Equal content then had two ids, with and without the date written out. Pays twice within 380. It now takes the day of `CreDtTm`, and looks at the day before |
| The agent in the id | All its identifiers | A copy that adds one would be a new payment. It is the first, and the others are looked up. They count only for the same amount, or two agents of a bank that both count from 1 would reject each other |
| Before the switch | Pay only for founders | Every bank with directory rows would stop. Keeping the claims would keep 1,300 lines. Reading 3.0.0's notes of what it won takes 60, and leaves only unused spellings waiting |
| A cancel of a held transaction's id | Repeat it as a rejection | Wrong within 30 histories on a ledger of 2.0.0, which may have paid elsewhere. Only the bank that was and is the payer repeats it |

## Wrong guesses, found by an independent attack

The first model held, but its promise excused too much. Someone who had not written it ran stricter ones.

1. To avoid any pause, a transaction with no UETR was held only if it was surely over 10 s older than the cut-over. One that was
   stamped just before, and resent under a new `MsgId`, paid twice. Paying twice outranks a pause, so all that may be older are held.
   The cost is a restamp of those under way, and the setting `stamp_zone`.
2. A UETR of an agent that the bank had won was never held. With one more identifier it paid again at the winner of that spelling, and
   the model had no payments from before the claims. Now only what is under way passes.
3. The same bytes paid at two banks, one of whose gateways had not learnt of the cut-over. Such a gateway now pays only what is stamped
   before a ledger time that it has proven, which every other holds. That costs up to a block, and only until the switch.
4. For the same race within one bank, the first design put a pointer under the new id for two days and paid under the old. A cancel of
   the pointer would have said `cancelled` of a payment. With point 3, and a look at the new id before the switch, it is not needed.

## Copies that a tester then paid twice

The limits claimed that every copy which pays twice looks like a second payment. On real processes, four did not.

| The copy of a `TxId` with no UETR | Now |
|---|---|
| Has gained a UETR, as gateways to other networks add one | The id of its `TxId` is looked up. That costs one more read of the index for a transaction with both |
| Is flagged, and dated a day later | Five earlier days are looked up. Never paying a flagged one would lose each payment whose original was lost |
| Has no date, and is restamped further west | The day after is looked up too |
| Has no `TxId` either, and `CpyDplct` `COPY` | That is a flag |

The first two answer `PDNG` and not `RJCT`: their own id stays unused, and a copy with another header could pay under it. A copy that *loses*
its UETR could be found only if each payment also used up the id of its `TxId`, which doubles the operations.

## What an eased test had hidden

`IdentityTest` first paid twice on upgraded seeds, and was made to alter only well-aged messages. With every copy altered, 60 seeds gave 240 such
transactions. All but three were limits: 3.0.0's own keys at a gateway that had not learnt of the switch, and a UETR under way. The three were a bug.
A gateway that has restarted takes the ledger for unswitched until it has a proof, and went on if its caller's timeout ran out first. A UETR with
`bank:NAME` needed no proof, so it paid there, two days after the switch, what the register's bank had paid by the BIC beside it. Now every identifier
must fix the bank. The test spares a copy only those limits.

## Copies that race

The model's steps were atomic at first, while a gateway looks before it writes. So two *different* ids of one transaction both paid if
the copies raced, also within one message. I first filed that as a limit. It is none, since one after the other they pay once.

| Cure | Why not, or why |
|---|---|
| A lock in each gateway | A bank has two |
| A cancel under every other id, as a lock on the ledger | Two to nine operations for each payment with a `TxId`, and it burns ids that other payments own |
| A linked group | Only transfers can be linked |
| **The other ids go with the submission, and the writer looks again as it signs** | Chosen. The writer is where a bank's operations get their order, and a new life knows all that an old one can still apply |

The gateway still looks first, so that a message keeps its order unless copies really race. One that is overtaken waits for its rival's
outcome and is decided anew in the same call. `RacingCopiesTest` has the cases, and the model a racing step and a weakening for it.

A writer of 3.0.0 cannot read the new errand, and a spare may learn of the switch after its writer. So a spare that has seen an epoch
end holds such a call until it has proven whether that was the switch.

The same review found that a copy which was held because of *another* id was answered with that id, as `StsId` and even as `OrgnlUETR`,
and with "this id has already applied". For a different payment under the same `TxId` that was false. It now gets its own id, and other words.

## A test that tested nothing

The simulator and the fuzzer gave the translator `Long.MAX_VALUE` as the time. At that time every transaction counted as
`unclear_settlement_time`, so the seeds had only ever rejected messages, and the fuzzer's check of amounts never ran. `IdentityTest`
showed it by asking that something be paid.
