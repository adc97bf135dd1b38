# A clock that jumped deleted waiting messages

**Found by** a model-run test of messages.

**How it showed.** A gateway's clock was eight days ahead for ten seconds, and the message of a return that was `ACSC` never arrived.

**Cause.** The seven days were measured on the wall clock. Their end was silent, and a running receiver never ended any.

**Fix.** They end by proven ledger time, at both gateways, with an error in the log, a counter and an alert. They begin at the later of ledger time and the gateway's clock.
Ledger time alone would shorten the life of a recall that is sent during a long outage.

**Cost.** A message that is stored while the clock is ahead is kept longer by as much.

**Test.** `MessageLifeTest.noGatewaysClockEndsAMessage` and `aMessageRunsOutAtBothBanksAfterSevenDaysOfLedgerTime`.
