# A drafted return broke its schema

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** `message return` of a payment with no UETR sent the other bank a version 8 UUID as `OrgnlUETR`.

**Cause.** The drafts of Java and TypeScript put any id there.

**Fix.** Such an id goes into `OrgnlClrSysRef` without its dashes, as the payer's report has it in `StsId`. The gateway also works out the content of the former spelling, so a command that is repeated across the upgrade hears `ACSC` and not `AM05`.

**Not chosen.** The payment's place, which a draft cannot know without asking a gateway.

**Cost.** A gateway of 4.0.0 refuses the new spelling from its own bank, and pays nothing. It takes it from another bank.

**Test.** `SdkMessagesTest.everyDraftIsValidByItsSchema` and `aPaymentWithNoUetrIsReturnedOnceByTheDraftsOfEitherRelease`.
