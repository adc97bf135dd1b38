# A recall was said to be settled

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** A pacs.028 about a camt.056 got `ACSC` under the recall's name, though nothing had come back.

**Cause.** Every type but pacs.004 was taken for the payment.

**Fix.** Any type that moves no money is `PDNG`, `not_a_payment`.

**Not chosen.** Refusing the document, which would fail the other requests in it.

**Test.** `StatusRequestsApiTest.aStatusIsOnlyOfTheKindOfMessageAndTheMoneyThatWereAskedAbout`.
