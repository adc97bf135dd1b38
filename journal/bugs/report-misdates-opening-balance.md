# A camt.052 dated its opening balance by UTC

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** With days that close in New York, one account had two opening balances for one date.

**Cause.** Only statements asked the calendar.

**Fix.** A report has the date of the business day in which it begins, also from a height in an earlier day. UTC remains for a ledger with no schedule.

**Cost.** A camt.052 from a height reads the feed again as far as the first close.

**Test.** `DatedDaysTest`.
