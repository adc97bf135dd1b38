# Ledger time that was ahead locked out acts, swaps and the ceremony

**Found by** a model-run test of the core on real processes.

**How it showed.** All clocks were two hours fast for two seconds. For the next two hours a bank could not rotate or revoke a key, a
third dead member was not replaced, and `restart plan` refused every report after `restart report` had destroyed the voting keys.
`status` showed nothing.

**Cause.** Tools dated by their own clock what the ledger judges by its time. Allowances refilled by ledger time and by one tick a
block, which is 200 times too slowly on an idle ledger.

**Fix.**

- Commands ask their nodes for ledger time, and keep a proposal's expiry within what the ledger accepts. A node offers an act that suits
  either its clock or the ledger's time, so one fast clock no longer refuses its bank's acts.
- A report that holds the ledger's last certificate and has an earlier date shows that the ledger is ahead. The other reports are then
  measured against that report. A tail may be a minute later than the last certified block, as well as than the clock.
- While time stands still, members sign how long they have waited by their monotonic clocks. The act `Standstill` moves every allowance
  by the shortest of f+1 such waits. No earlier release could sign one, so old blocks replay as they did.
- The alarm `time_ahead`.

**Tests.** `TimeAheadTest`, `StandstillsTest`, `ReportsTest`, `ExpiryTest` and `TimeAlarmTest`.

**Cost.** While time stands still and an allowance is in use, a block holds an act about every two seconds, and its transfers take five
trips. Lying leaders who hold time back for over 5 s could have that stretch counted twice.

**What is left.** This fix missed [a liar's short waits](zero-wait.md) and [other uses of ledger time](share-in-standstill.md).

**Not chosen.** Dating a report by the later of the clock and its certificate fails for the bank that has lost every disk. Empty blocks
at full speed would refill four times too slowly, and fill the disks.
