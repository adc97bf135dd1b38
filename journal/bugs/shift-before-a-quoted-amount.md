# A shifted row was paid if its true amount was quoted or spaced

**Found by** a model-run test of payment files, on real processes.

**How it showed.** Under `#note,amount,#fee`, both `Invoices 12, 13,"1,275.50"` and `Invoices 12, 13, 1275.50` paid 13.00.

**Cause.** The space counted as a sign only if the true amount followed its separator bare.

**Fix.** It counts before a quoted amount too, and before any if the text ends in a digit. `Rent, 75.50, 0.25` is still read.

**Test.** `TransferCsvTest.theEndOfANoteIsNotTakenForATerm`. Its rows that begin with `#` had never run, since JUnit took them for comments. They are quoted now.

**Cost.** A right row such as `Flat 12, 75.50, 0.25` needs its text quoted, unless every separator has a space after it.

**Open.** One of those rows fails, and is now `KnownShiftsTest`: under `#note,amount,deadline_ms`, `Paid 12.50,13.75,7550` is not refused. It is read with a deadline in 1970, so it can only be declined.
