# ISO 20022 and statements

The figures are in [an entry of their own](earlier-gateway-and-fault-figures.md#a-banks-day). Only the chosen designs were built and measured;
the others were ruled out by argument. Two steps of the next two sections proved wrong: see
[message-seals.md](message-seals.md).

## When is a rejection true?

`RJCT` must mean that a payment can never apply, because a bank then gives the money back to its customer. A decline has
a certificate. An IBAN that is missing from the gateway's table has none, and the table changes: a row is added and a
resend pays, or a row is removed and the resend of a settled payment looks unpayable.

| Option | Why not |
|---|---|
| Reject at once | False in both of those cases |
| Answer `PDNG` | True, but a mistyped IBAN would be pending for ever |
| **Cancel the id, and reject once that is certified** | Chosen. It costs one operation and uses up the UETR |

A cancel returns the id's earlier outcome, so it also finds the payment that had settled. A wrong currency or amount
needs no cancel, as no table can change it. `IsoApiTest` adds and removes the rows between resends.

We checked every code against a public transcription of ISO's `ExternalStatusReason1Code`, and `DS02` against several more;
ISO's own spreadsheet was not opened. `DS02` is an order that an authorised user has cancelled, and `AM01` an amount of
zero. `AM22` also concerns a zero amount, but only where the scheme allows one.

## What goes into a derived id

Anything that is hashed and differs in a resend makes a second payment. Anything that is left out can only make a
conflict, which pays nothing. So the amount and the times stay out. The position in the message stays out too, so that
a resend of part of a message keeps its ids; only transactions with all identifiers alike are counted off. `MsgId` is in,
because a `TxId` such as the samples' `TX-001` cannot be trusted to be unique for longer than its message. Saving one message
again with decomposed accents, or with a no-break space, gave another id and so would have paid twice. The identifiers are
now normalised first.

## Reading

The ten public samples have five versions, and five roots from a bare `Document` to a scheme's envelope with no
`Document` at all. Classes generated from each schema would refuse the next version. One table of 21 paths, walked with
Woodstox's pull parser, reads them all and skips the rest. One sample's control sum is twice its only transaction, so a
wrong sum is a reason given for each transaction, and not a failure to read the file.

## Statements in bounded memory

The feed is in the ledger's order. A camt.053 is by account, and gives the closing balance before the entries.

| Option | Why not |
|---|---|
| Group in the heap | Grows with the day |
| Have nodes index entries by account | More work for every transfer, and a new proof that nothing is missing |
| Keep a second index in each gateway | More disk and writes for every transfer, for something read once a day |
| **Sort runs of 65,536 entries into a file, and merge** | Chosen. A million entries took 2.7 to 6.1 s with a heap of 256 MB |

Each run heads an account's entries with its first and last balance, so the merge knows the closing balance without
reading ahead. Reading the whole day first also lets a failure be an HTTP error.

The ledger's state does not say where past days ended, so the gateway keeps those heights as hints and checks each
against the feed before use. A gateway that lost them reads the feed from its start, which is slow on an old ledger.
Putting the heights in the certified state would end that.

We first assumed that a day's last block holds a vote, whose receipt proves the time for the booking date. Readmitting
a suspended bank can complete the count in a block with no operation, hence the `date` parameter.

## Under faults

Six senders posted messages of 200 transactions, a tenth of them unpayable, each until final and then once more. A
reader fetched a million-entry statement over and over. Meanwhile one core node was killed, then the gateway, then two
more nodes, which ended the quorum, and at last the gateway again with its data deleted.

No final status changed. Both banks' statements held exactly the 477,012 ids that were answered `ACSC`, once each, and
led from a node's opening balances to its closing ones. The nine statements that arrived whole were identical; the other
attempts ended in 503 or a broken connection. This was one run, by a script that is not in the repository.
