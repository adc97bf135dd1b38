# An early certificate of a voided committee halted its gateway

**Found by** a run of real processes, in which a ceremony voided the switch to version 5. The SDK's gateways kept their folders. The code was that of 5.0.0, and a voided swap does the same.

**How it showed.** After the ceremony the gateways paid, but their reads of the feed and of the window got no answer. When the epoch ended, all five halted with "the certificates of heights 641 and 420 contradict
each other". They halted again at each start, until another ceremony. The ledger had not forked.

**Cause.** A gateway stores no handovers. It started with an early certificate of the voided epoch 2, and the ceremony had given that number to another committee. Since this life had never followed the voided
handover, it did not notice that one was overruled. It would have checked the signatures once the ledger reached that height. Until then its reads waited for the height, and the witness took the certificate on trust.

**Cure.** A certificate is checked against the committees that are known now, before it counts as late. One of an epoch that the ledger has not reached is void once an earlier epoch has passed its time.

**A false fork that is already stored** halts its gateway only until that has learned the committee of the certificate's epoch, under which the signatures do not hold. Checking the whole fork again was rejected on paper: the two branches of a true fork may have different later committees, and its halt would then end too. `VoidedAnswersTest.aGatewayThatStoredAFalseForkOfAVoidedCommitteePaysAgain` failed before.

**Test.** Both cases of `VoidedAnswersTest.aGatewayThatStartsWithAnEarlyCertificateOfAVoidedCommitteeNeitherHaltsNorWaitsForIt` failed before, at their first read.
