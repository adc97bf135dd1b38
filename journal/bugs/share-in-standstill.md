# A bank's share of the log, and much else, waited for ledger time that stood still

**Found by** a model-run test of the fixes to ledger time, and then by reading every use of a block's time.

**How it showed.** After all clocks had been two hours fast, a bank that had used its share could not pay again in over 60 s. Treasury
approvals after the first 256 were declined as `quota_exceeded`.

**Cause.** Ledger time served both as a date and as a measure of how long something took. Only the allowances of membership had been given
another measure.

**Fix.** Members now credit a standstill whether or not an allowance of membership is in use.

| What took no time | Now | Test |
|---|---|---|
| A bank's share of the log | Each refill moves it back | `StandstillRefillTest` |
| Its treasury approvals | The same | `FundingTest` |
| The age of an attestation or a request for a key. A swap could be ordered for 4,000 blocks, and seat a dead standby | Counts the time credited since | `StandstillsTest` |
| Probation, and a standby's wait before it eases crowding | The same | `StandstillsTest` |
| A node's lag. It called itself current however far behind it was | Far behind is also 500 blocks, or one that has been known for 2 to 4 s | `TimeAheadTest` |
| The pace of a source of blocks | Each block counts 4 ms | None |
| An outage, so that nobody had a minute to start | A member that starts with ledger time ahead of its clock allows for one | `TimeAheadTest` |
| The 4 s after a gap in which snapshots are put off | Each block counts 4 ms | `SnapshotScheduleTest` |

The minute was also lost if the clocks were slow at the start and set right later. A process now dates its start by its present clock.

An age needs the total at an old height. Each refill leaves a mark, and marks within a factor of two are thinned out, so an age is at
least half of the truth and the state stays small. A ledger that never stood still has no mark, so old blocks replay as they did.

**Left as they are.** Deadlines, holds, and the expiry of proposals and approvals are dates, and go by ledger time. The lags that monitoring
gives in milliseconds read zero in a standstill, which has its own alarm.

**Cost.** A block holds an act about every two seconds for the whole of a standstill, and its transfers take five trips.
