# After a full disk, waiting messages were no longer sent

**Found by** a model-run test of the gateways.

**How it showed.** A gateway's disk was full for seconds. Its paid return and its recall then stayed unsent until its own bank polled.

**Cause.** The failed index of credits ended the exchange, and only a call or a knock began another.

**Fix.** `Lives` begins the next one 5 s after a failure.

**Cost.** While the disk stays full, an error is logged every 5 s.

**Test.** `MessageLifeTest.waitingMessagesGoOutAfterAFailureThoughTheirBankMakesNoCall`.
