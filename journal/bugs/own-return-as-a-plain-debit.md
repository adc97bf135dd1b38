# A camt.054 gave a bank's own return as a plain debit

**How it showed.** Four readers followed camt.054 with no pause, one at each gateway of two banks, while one of the banks made 60 returns. The bank that got them saw all 120 entries as returns. The bank that made them saw 60 of its 120 with no text, and so with no `RRTN` and no link to the payment. Such a reader gets each entry only once.

**Cause.** A return's text goes into its sender's record after it is paid, and reaches the twin later still. A report waited for a late text only if the entry was a credit.

**Cure.** It waits for the text of any young entry whose seal says that its payee was asked. The same run then gave all 240 entries as returns.

**Test.** Only that run on real processes shows it, since the wait is 2 s by the clock. A gateway that is killed or cut off can still leave an entry without its text, as [the manual](../../docs/iso20022.md#when-a-text-is-missing) says.
