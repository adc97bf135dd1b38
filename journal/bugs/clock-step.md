# Three seconds of fast clocks stopped payments by message for as long as the jump

**How it showed.** The members' clocks stepped ahead by eight days and came back. Every pacs.008 and pacs.009 by message was then
`RJCT TM01`, and open holds had expired.

**Cause.** A member voted by its wall clock alone, and ledger time never goes back. A message's limit was its stamp plus 7 s, in real time,
and was compared with ledger time. Offers also measured their own ages in ledger time, which stands still while it is ahead.

**Fix.** A running node [does not follow a step](../steady-clock.md). If ledger time is ahead all the same, the payer's gateway adds what
is left of the limit to ledger time. It ends an offer, prolongs one, and cancels one that was lost by its monotonic clock, and so too a
lost return's claim. The same choice
of clocks keeps a gateway whose own clock is over a minute slow from rejecting everything, and a fast one from paying before `FrTm`.

**Tests.** `ClockStepTest`, `SteadyClockTest`, `MessagesAheadTest`, `ReturnsTest` and `DueTimesTest`. The seeds' fault `CLOCK_JUMP` also steps any
number of clocks.
