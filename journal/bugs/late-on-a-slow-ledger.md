# A late message was paid while ledger time was behind

**How it showed.** With ledger time an hour behind the banks' clocks, a pacs.009 that was 10 s old was paid. A payment whose `RjctTm`
had passed kept that deadline too, and a silent payee would have had the whole hour.

**Cause.** A deadline was moved for a ledger that is ahead, but not for one that is behind. That state can last since nodes
[do not follow a step](../steady-clock.md).

**Cure.** If the stamp agrees with the gateway's clock, the ledger is over a minute behind, and the deadline has passed by that clock,
`Timetable` puts the deadline before ledger time. A payment that has had to wait for ledger time to be due still gets its limit.

**Tests.** `MessagesAheadTest.aMessageThatIsLateIsRejectedThoughLedgerTimeIsBehind` and `DueTimesTest` failed before.
