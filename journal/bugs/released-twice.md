# A bank that followed the manual gave a rejected payment back twice

**Found by** a trial from the manual alone. A payment was queued, sent again with another amount or an empty element, and cancelled. The cursor gave two rows that said `release`, under two `ref`s.

**Cause.** A row is one text, but the ledger ends an id. A bank's own cancel seals no text, so it truly ends them all.
The same befell a text that was respelled after the ledger had declined it, since it is given the answer of the first.

**Cure.** If the ledger has sealed one text, every other says `investigate`. And each row that says `release` shows a `ref` that follows from its id alone, so the one rule of the cursor holds again. Nothing that is stored has changed.

| Other way | Why not |
|---|---|
| Say `release` for the first text alone | Two gateways can each have one text, and each would take its own for the first |
| Have the reader release once for each `id` | It was the first cure. A reader then needs two keys, and one that misses the second pays twice |
| Join the rows of a cancelled id | A row would need a tombstone that a restart ceremony can undo, and the reader would gain nothing |
| Change the `ref` only after a cancel | It would rest on a list of the ways in which an id can end |

**Its price.** The payer's row of a rejected offer no longer shows the payee's `ref`. A search by either finds it.

**Tests.** `QueueApiTest.allTextsThatOneCancelEndsAreReleasedUnderOneRef` and `onlyTheTextThatTheLedgerHasSealedIsReleased`.
