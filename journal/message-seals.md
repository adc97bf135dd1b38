# A status describes the transaction that was sent

## The problem

Release 1.0.0 turned a pacs.008 transaction into an id, two accounts and an amount, and reported the id's outcome. Trying it as a bank would showed three wrong answers: February's standing order under January's `MsgId` was `ACSC` and moved nothing; two invoices under one UETR were both `ACSC`; and a message with no creditor account was `RJCT`, then `ACSC` once completed, then `RJCT` again.

The [earlier reasoning](iso20022.md) had two wrong steps. "Anything left out of the id can only make a conflict" holds only for what is stored, and dates and texts were not. "A wrong currency needs no cancel, as no table can change it" forgot that the sender can.

The principle now: **a final status rests on a certified operation under that id, and on comparing that operation with what was sent.**

## Where the salt lives

The ledger must hold a hash of the content, since a gateway's disk is only a cache. Nodes see it, and a payment message is easy to guess, so it needs a salt. A wiped gateway has only the ledger, the message and the bank's secrets, and a node has the ledger and a guess. So whatever lets the first recognise a resend and not the second is a secret that outlives disks. These were weighed by argument:

| The salt is | Why not |
|---|---|
| Random, in the gateway's index | Lost with the disk, and unknown to the spare |
| Random, on the ledger | Then nodes have it |
| Taken from the message | The UETR is the id, which nodes see. `MsgId` is often a counter |
| Derived from the payment key | After a rotation every resend looks like a duplicate |
| Derived from a new random secret | Gateways that are upgraded on two machines would each draw their own |
| **Derived from a secret that starts as a hash of the payment key and is then kept in a file** | Chosen. Gateways agree with no step, and the file outlives the key |

One case is left: a new gateway, after a rotation, without the file. The reference therefore spends 4 bytes on the secret's id, so that this gateway says `PDNG salt_key_missing` and not a false `AM05`. With a 2-byte tag that leaves 208 bits of hash. Each transaction has its own salt, so showing one to a payee opens no other.

## What is content

All of the transaction, and not a list of fields: a list is wrong about the first field that it omits. Each thing that is normalised away (layout, `10.0`, the schema's version, the header's own id and time) is one that a resend changes in practice. Erring here gives a needless `AM05`, never a payment.

## Comparing

A sealed transfer's bytes are the same for a true resend, so the index replays it and no node is asked. Only a conflict, or a cancel that finds its id used, fetches the stored operation. That path also covers a changed directory and the release's unsealed transfers. `submit` reads and hashes its file itself, because one file may hold a million transactions of many banks, and sends the results to the same `Settler`.

## The checker

`MessagesTest` runs a sender that times out, resends changed and unchanged transactions to either of two gateways, and has a changing directory, while gateways restart, lose their disks, pause and depose each other and the quorum comes and goes. `StatusReports` sees only what was sent, the statuses and the ledger.

| Code | Seeds that fail |
|---|---|
| 1.0.0, with the same sender and checker | 60 of 60: 51 first on two transactions settled by one payment, 8 on `ACSC` then `RJCT`, 1 on `RJCT` then `ACSC` |
| Seals and cancels, but any conflict is `AM05` | 39 of 40 |
| Also the stored operation is compared, but a conflict with an operation that is still open is `AM05` | 17 of 40 |
| Also an open operation is waited for | 0 of 60 |

On real processes, a ledger that 1.0.0 founded and paid messages on, over HTTP and by `submit`, was upgraded. The resends were `ACSC content_not_compared` at their old places and moved nothing. New messages replayed with the same salt after the payment key was rotated and the gateway wiped.

## What it costs

Reading a transaction of 900 bytes took 7.3 µs in a large message and 8.4 alone. With the content's hash it takes 9.9 and 16 (thread CPU time, warm, one run). A transfer grows from 39 to 72 bytes.

Below, the builds ran in turn, twice each, with four members and one gateway on twelve cores of a machine whose load average was 50 to 130. The new build also has other changes to the HTTP server and the ledger, whose share was not separated.

| | 1.0.0 | With seals |
|---|---|---|
| pacs.008 a second, one to a request | 26,500; 17,600 | 17,500; 17,300 |
| The gateway's CPU for each, µs | 80; 90 | 112; 135 |
| `submit` of 500,000 CSV rows, s | 5.2; 6.6 | 7.7; 6.1 |
| `submit` of 100,000 transactions, s | 2.8; 3.8 | 5.3; 4.8 |
| The same file again | 3.2; 4.1 | 5.2; 4.9 |
| `submit` of 100 transactions | 1.3; 1.6 | 1.1; 1.7 |
| `submit` of 100,000 that the directory lacks | 2.9; 2.7 | 9.7; 7.7 |

The last row was a mistake: to see whether an earlier run had paid a row, the gateway had a node prove each id unused. No final answer rests on that, so it now asks only its index. In a later pair, under more load, 1.0.0 took 5.6 and 4.8 s, and this 5.9 and 4.3.

## Known limits

- For an id that 1.0.0 paid, February's order still cannot be told from January's. The answer says so.
- Transactions with no UETR and all four identifiers alike are numbered by their order, as the release numbered them. [Checking the answers](checking-answers.md#twins) has what that cost, and the cure.
- A rejected id remembers what was rejected, but not why. If the cause has gone, a resend gets `DS02`.

## Files

`submit` had read four columns and passed over the rest, so linked and expired rows were paid one by one. The reader now knows each table's columns and refuses any other that is filled. A warning was the alternative, but it comes after the money has moved. `#` before a name marks a column for people, in every kind of file, with no option.

A missing last line end cannot mean "cut off", since many programs write none. The last row must also be unlike all others. The first rule for a last cell that is not an amount, "shorter than two others that agree", refused an ordinary list of three accounts when we saved our samples again in some 240 ways, so it now takes five. The same exercise found totals that add up other columns too, deadlines with thousands marks, and control characters in error messages. It found no silent misreading.
