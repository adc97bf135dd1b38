# The courier, returns and status requests as state machines

This is step 7 of [the engine](engine.md). The messages are few beside payments, so the aim was code that a test can look into, and no wait for a disk on a bank's hub. No speed was measured.

## The problem

- A message's state was three futures, three booleans and two enums. Its file was read on the hub, at each resend too.
- A return and a pacs.028 were chains of futures over mutable fields, and a claim was a recursion through futures. Both read the store on the hub.

## The courier

A `Consignment` has a sealed state: `Intended`, `Doubted`, `Paid`, `Safe`, `Taken` and `Gone`. It takes events and gives effects, and reaches nothing. The `Depot` carries the effects out at the end of a turn, with one submission for all of that turn's marks.

Which disks have a copy is not in the state but beside it, in `Copies`. A disk can answer or fail in any state, so it would have multiplied them.

It runs on the hub, and not on the shards. Its lanes and rooms are the whole bank's, and nearly each effect is a call to the post.

On the other side `Notices` gives each `Arrival` the states `Left`, `Checking`, `Proving` and `Shown`. It asks the store once a turn for all their credits. What waits for that answer has a room of its own, so a flood is bounded, and a full inbox can still say what it has taken.

Two things changed on purpose:

- A message that an earlier life has left becomes `Safe` only once the ledger shows its transfer. Before, the receiver's word was enough to set its mark.
- A suspended bank can set no mark. The old code called the mark set and deleted the message, so a pacs.028 stayed `PDNG` until a resend. The mark is now `BARRED`: callers do not wait for it, and the message stays until it is set. `MessageLifeTest.soIsOneThatIsSavedJustBefore` was a known bug.

**A wrong guess.** The old courier replaced a message's errand when a newer file of it turned up, and the first draft did the same. But the list of files now comes later than the first requests. A recall that was resent at a start, after a step of the clock, was told that it could not be saved. Seed 1 of `MessageSeedsTest` found it, and `DamagedSpoolTest` now has the case. Nothing is replaced any more: a newer file only lengthens the message's life.

## Returns and status requests

Finding a payment takes several rounds of reads, each of which depends on the last.

| Way | Why not, or what was chosen |
|---|---|
| A state for each read | Many states, which share one growing bag of fields. It is the old chain with names, and was not built |
| Read all that might be needed, then decide | The reads depend on each other's answers, and most requests need two |
| **A plain function of the facts so far** | Where it lacks a fact it stops, and runs again once that has come. The rules read from top to bottom, and the state is the `FactSheet` |

The price is that a rule runs once for each round of reads. A row of 100 claims is walked 100 times, which is 5,000 hashes. So rules run on the request's executor, and only the fetching is on the hub.

A request now reads each fact once, and all requests of a turn share one question for the newest height. Before, each look into the feed asked the members again.

What writes is a machine. `ReturnMachine` goes through `Queued`, `Finding`, `Claiming`, `Paying`, `Telling` and `Answered`. After a write or a pause it forgets which ids were unused, and runs its rule again.

**A wrong guess.** A resend whose mark is on the ledger seemed safe to answer at once. `ReturnsTest.aReturnArrivesAfterTheLossOfEitherGatewayAndAResendAfterThatOfBoth` failed: its `ACSC` came before the message had reached the receiver again. A return now waits as before, and the mark only decides what it says if its time runs out.

## Earlier releases

`Decider` and `Likeness` ask about them through `EarlierReleases`, which `iso.legacy` implements. `BoundariesTest` checks that this package makes no decision and no operation but a cancel, and that the deciding classes know of no switch.

The plan was an interface of two calls, one for former ids and one to judge. It has eight. Old and present findings are ranked together, so a judge of its own would have had to repeat that ranking.

The readers of messages still know of earlier releases: `MessageReader` makes the former content, and `Originals` and `Seal` read short seals.

## A payment's names

Each payment built its names four times, each time with streams, a regular expression, the JDK's parser of dates, and a new buffer for each hash. Now a name is hashed once for all four namings, in a shared buffer.

The table gives the cost of deciding one new pacs.008 and deriving all its ids, in a hot loop. Times are the thread's CPU time on a crowded machine, as the range of three runs in turn. The changes were not timed one by one.

| It has | Ledger | Before, µs | After, µs | Before, KB | After, KB |
|---|---|---|---|---|---|
| A UETR and a date | Founded on version 4 | 6 to 9 | 4 to 6 | 21 | 4 |
| Also a `TxId` and an `InstrId` | | 10 to 16 | 4 to 5 | 36 | 10 |
| A `TxId` and a date | | 14 to 16 | 5 | 48 | 12 |
| A `TxId` and no date | | 20 to 33 | 7 to 8 | 80 | 19 |
| A `TxId`, an `InstrId` and a flag | | 52 to 64 | 18 to 20 | 156 | 36 |
| A UETR and a date | Switched from 3 to 4 | 13 to 14 | 3 to 5 | 30 | 7 |
| A `TxId` and a date | | 18 to 27 | 7 to 10 | 60 | 16 |

The old and the new code decided 60,000 random transactions, on five kinds of ledger and with random operations under their ids. Two answers differed at first, in a tie between two paid ids. After that was put right, all ids, names and answers were equal.
