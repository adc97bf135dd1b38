# A copy was rejected while its original paid, and a late copy paid after a refund

**Found by** independent tests of the design and of a bank's daily use, on real processes and with no fault.

**How it showed.** A resend had gained or lost its UETR. The payee's system rejected it as a duplicate, or its stamp was old, so the payer heard a bare `RJCT` and refunded. The original was still on offer, and paid.
In the other order, a payment was `RJCT AM04`, and its copy from a retry queue paid once the account had the money.

**Cause.** Only an applied transfer took a payment's names. An open offer, a rejection and a decline took none.

**Fix.** [Whatever ends a payment takes its names](../one-fate.md), and a copy's rejection waits while its original is on offer.

**The same kind.** These were cured by the same rule.

| Case | It was | It is |
|---|---|---|
| A copy that was accepted too, and is sent again | `RJCT AM05` | `PDNG`, `possible_duplicate`, with the place |
| A pacs.008 that a JSON transfer with a reference has paid | `RJCT AM05` | `PDNG`, `content_not_compared` |
| Other content with the paid amount | `RJCT AM05` | `PDNG`, `possible_duplicate`, with the place |
| A queued copy of a paid payment that its bank cancels | `release` in the cursor | `investigate` |

**Tests.** `SharedFateApiTest`, `SharedFateSeedsTest` and `CopiesTest.noCopyOfARejectedPaymentPays`. The checks of `chaos`, `message-record` and the simulator now also refuse an `RJCT` of what has paid.
