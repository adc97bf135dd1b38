# Two kinds of copy of what 4.0.0 paid were paid again

**How it showed.** A copy paid again if its original had no date and it had gained one beside the first stamp's. So did one that was stamped anew and had traded an `InstrId` for a `TxId`, or given its agent in a way that the register lacks.

**Cause.** Release 4.0.0 left one hash of a payment's identifiers. Such a payment held transactions with its accounts and amount, but not those that *looked new*, nor those dated a day later. A copy can be both.

**Cure.** No rule can match a text that is lost, so nothing looks new any more, and the hold lasts a day longer. The way out had to be something that no system on the way adds: an `InstrId` that begins with `NOTACOPY`. It lifts only the hold by accounts and amount. It needs no new field, so it works on every route.

The price is that a true second payment between the same accounts, of the same amount, waits for its sender's word on the day of the original and the next. Two payments with UETRs are never held. Looking only under the ids of the nearby days was weighed, and misses a copy that has also lost an identifier.

**Test.** `CopiesTest.aCopyOfWhatTheFourthReleasePaidIsNotPaid`, which no longer skips such copies, and the three tests after it.
