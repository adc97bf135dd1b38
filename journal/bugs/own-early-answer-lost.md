# In an outage a gateway could not repeat its own early answer

**Found by** a model-run test of the core, on real processes.

**How it showed.** A transfer was answered from an early certificate, and the quorum was lost before its COMMITs. If a spare had answered and its writer then died, a resend there said `applied` and a lookup got 503.

**Cause.** Only resends looked among the outcomes that the spare had passed on.

**Fix.** A spare that is cut off looks there for lookups too. A cancel that came too late is left out, since it was not told the operation's kind. It costs nothing otherwise.

**Test.** `EarlyHeightsTest.aSpareLooksUpTheEarlyAnswerThatItGaveThoughItsWriterHasDied` failed before.

**Two gaps,** which a model-run test of that fix found on real processes. A late cancel's entry replaced the transfer's, so a lookup got 503 and a resend `pending`. And an outcome that the spare had only looked up was kept without its kind, and not searched.
Now a write that may have been given another's outcome replaces no entry, and the kind is kept. `EarlyHeightsTest.aLateCancelDoesNotMakeASpareForgetItsEarlyAnswer` and `aSpareRepeatsAnEarlyOutcomeThatItHasOnlyLookedUp` failed before.

**Left.** A writer that gets `takeover` or a new payment key in that outage forgets its early outcomes, as on a restart, and answers `unknown` until the quorum is back. `EarlyHeightsTest` has the known failure.
It could search the batches of its former lives, but a ceremony's retraction does not reach those, and a voided outcome would be a false answer. That was not built.

**A lead that did not repeat.** By reading, callers whose timeouts are shorter than a spare's patience begin its wait anew each time. Two simulated scenarios for it passed without any change, so a change for it was taken out again.
