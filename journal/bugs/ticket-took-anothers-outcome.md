# A ticket got a reason that was not its own

**Found by** model-run tests of messages under load, and of copies.

| How it showed | Cause | Fix |
|---|---|---|
| Two offers had one UETR, and one was declined. After a restart their tickets swapped `AM04` and `AM05` | A decline went to whichever ticket asked first | The receipt is compared with the ticket. That an id went to something else says nothing of another offer |
| A copy without the UETR was paid unasked while the offer was open. The ticket ended in `TM01`, as if nothing had been paid | The offer's id stayed unused until the payee asked after the deadline | The payer's gateway cancels it at once, with `AM05`, `paid_under_another_id` |

**Not chosen.** `ACSC` for the second. The payee books an unasked credit from its feed, and would credit its customer twice.

**Cost.** Release 4.0.0 cannot read the new reason, so it waits for version 4 of the rules. If the gateway that made the offer is lost too, the reason is still `not_paid_in_time`.

**Test.** `StatusRequestsApiTest.eachOfTwoOffersUnderOneIdKeepsItsOutcomeWhicheverIsAskedFirst` and `anOfferWhoseCopyWasPaidUnaskedEndsAsADuplicate`.
