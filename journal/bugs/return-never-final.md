# A return that was resent with no wait never heard its end

**Cause.** Each resend of a pacs.004 finds its payment anew, which takes a round trip. With `timeout_ms=0` it was answered before that, and its result was dropped.

**Cure.** A process remembers the final answers of returns as it does those of payments, and a resend that is still under way gets that answer. The resend still runs, since it also delivers the message again.
A least wait for returns would have been simpler, but would hold a call that asked not to be held.

**Test.** `ReturnsTest.aResendThatDoesNotWaitHearsTheFinalStatusAtEitherGateway`.
