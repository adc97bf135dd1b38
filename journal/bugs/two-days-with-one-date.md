# Two business days had one date

**Found by** a model-run test of the operator's tools.

**How it showed.** The governors ended the schedule, closed the day by votes, and enacted the schedule again. The next day got the same date.

**Cause.** A new schedule took its first date from the clock alone.

**Fix.** From version 4 of the rules it begins after the last date that a day has had.

**Not chosen.** Refusing the schedule until that date has passed, which would leave the day undated.

**Cost.** Dates that were given before the switch stay.

**Test.** `ScheduledDaysTest.aDayThatVotesCloseEarlyDoesNotShareItsDateWithTheNext`.
