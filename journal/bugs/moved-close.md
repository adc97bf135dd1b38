# A date was due by the schedule, and not by the day that was open

**How it showed.** It showed in three ways.

- After today's close had passed and was moved later, the ledger's open date was `not_yet_due`.
- A close that was moved to a time that had passed opened the day at once. A waiting payment's limit ran from that past time, so it went from `not_yet_due` straight to `RJCT TM01`. An outage across the close had the same effect.
- With ledger time ahead, every date that it had passed was due, so a payment dated next week was paid today.

**Cause.** The gateway worked a day's opening out from the present schedule and ledger time.

**Cure.** Each proof of the bank's state names the open day, and `AgentView` now keeps it, with the ledger time at which the gateway saw it
change. The open date is due, and its limit runs from that time. An earlier date is due by the schedule and the sender's clock.

**What is left.** A gateway that started after the opening goes by the schedule. If that time has not come yet, it counts the limit from now.

**Test.** `DueTimesTest` failed before, in `theLimitRunsFromWhenTheDayReallyOpened` and `aLedgerThatIsAheadDoesNotMakeTheDatesThatItPassedDue`.
