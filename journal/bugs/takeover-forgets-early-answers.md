# A writer that got `takeover` in an outage could not repeat an early answer

**Found by** a model-run check of the promises, and kept as a known issue.

**How it showed.** The lookup of an id that it had just called `applied` got 503, and its resend `pending`.

**Cause.** A takeover begins a new life with an empty outbox. The old batches were kept only for the callers who still waited.

**Fix.** While there is no quorum, lookups and resends also ask those batches (`Retired`). After a restart ceremony they do not.

**Test.** `EarlyHeightsTest.soDoesAWriterThatIsToldToTakeOverInTheOutage`, which was expected to fail.
