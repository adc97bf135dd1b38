# A pacs.028 gave an unpaid return another's `ACSC`

**Found by** a model-run test of the gateways.

**How it showed.** One pacs.004 held a return with no `RtrId`, which was paid, and one that was not due. A request for the second got the first's status.

**Cause.** If the `RtrId` found nothing, the `MsgId` was tried.

**Fix.** A request with a `RtrId` means that return alone.

**Test.** `StatusRequestsApiTest.aStatusIsOnlyOfTheKindOfMessageAndTheMoneyThatWereAskedAbout`.
