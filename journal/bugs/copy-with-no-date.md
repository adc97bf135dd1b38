# A copy of what 5.0.0 paid was paid again once it had lost its date

**How it showed.** 5.0.0 paid a transaction with a `TxId`, whose settlement date was two or more days from its stamp. The same transaction with no date took its names from the stamp, and paid again.

**Cause.** All that 5.0.0 left under version 4 of the rules is hashes of the lost date. A short seal is found by its accounts and amount, but a long one is not.

**Cure.** Other dates are tried. That had been [thought to hold](empty-date-hides-the-headers.md) every sender that uses a `TxId` again. But nothing is paid before it is stamped, so only what was paid since the day before the copy's stamp counts.
Later dates end at tomorrow or at the switch, so a fresh stamp has none. Earlier ones have no such end, and each costs two look-ups for every undated `TxId` until the switch. `NOTACOPY` is the way out.

At first only the `TxId` with the copy's own agent was tried, so a copy that had also lost its `TxId` or respelled its agent paid again. Now every name is tried from 7 days before the stamp to 31 days after it. That costs an undated transaction about 80 to 170 more look-ups until the switch.

**What is left.** A payment that was dated over 31 days before its stamp, or over 366 after it, is not found. Outside the nearer days, nor is one whose copy has also lost its `TxId` or gives its agent otherwise.

| Way to close that | Why not |
|---|---|
| Try every date | 5.0.0 paid any date in the past, and each year costs 730 look-ups for each payment |
| Hold every undated `TxId` until the switch | Such a sender of 5.0.0 could pay nothing during the upgrade |
| Hold its like by accounts and amount, as for short seals | It would work, and was not built. The index of 5.0.0 has no such keys, so every gateway would read all of its feed again before it paid an undated transaction. A bank that pays from one account would be held on most amounts for two days |

**Beside it.** A queued transaction lost a date that only its header showed, and so left its names on the day of its stamp.

**Tests.** `CopiesTest.aCopyThatHasLostTheDateOfWhatTheFifthReleasePaidIsHeld`, the two tests after it, and `DeciderTest.aTransactionFromTheQueueKeepsADateThatOnlyItsHeaderShows`.
