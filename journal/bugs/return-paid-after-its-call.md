# A return that is paid after a long outage sends no message

**Found by** a model-run test of messages under faults. **Open.**

**How it showed.** Members paused for 35 s. Signed returns were paid afterwards, and a pacs.028 said `ACSC`, but their messages were on no disk. Only a resend delivered them.

**Cause.** The message is stored after the payment, and a return is looked after for only 20 s beyond its call.

**A cure** stores the message before the transfer is signed, and keeps or drops it by the id's outcome. It was not attempted.

**Test.** `KnownOffersTest.aReturnThatIsPaidAfterALongOutageIsToldWithoutAResend`, which is expected to fail.
