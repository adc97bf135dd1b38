# A gateway's own reads counted as a caller's

**Found by** a model-run test of the gateway's fixes, on real processes.

**How it showed.** After one report of a day, and from then on at every start:
- A transfer that had timed out was called a replay at its first resend, with no fault and no reader.
- With `gateways` left out, a spare that started before its writer took the bank with no caller. [The introduction](unheard-twin-shows-outcomes.md) had brought that.
- In an outage, `own_floor` reads at a height that the standby had got 503, as before [their fix](own-floor-above-the-nodes.md).

**Cause.** The index of days reads the ledger's facts and the feed each second. The core took each page for shown, each height for given, and the reader for a caller.

**Fix.** `Gateway.withNoCaller` reads without those effects. The days use it, and so do the list of what 1.0.0 paid and a spare's look for the marks of an upgrade. A statement names ids, so it calls `showThrough` for its day. Net positions name none.

**Test.** `StatementsApiTest.keepingTheIndexOfDaysShowsNoOutcome` failed before. The tests `aReadWithNoCaller...` of `FirstAnswersTest` and `OwnFloorTest` failed with an ordinary reader in its place.

**Cost.** A statement from the index waits for an introduction, as one from the feed did.
