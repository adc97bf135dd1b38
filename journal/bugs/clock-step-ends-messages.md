# A step of ledger time deleted waiting messages

**How it showed.** The members' clocks were eight days fast for three seconds. A paid return that had waited four seconds was deleted at both banks.

**Cause.** `Custody` counted the seven days by ledger time alone. So did the wait after which `Courier` drops the message of a transfer that was never signed.

**Cure.** Both need the gateway's own time too. That is its clock at the start plus the monotonic time since, so a step that hits members and gateways together does not count either. Clocks that are all wrong at a start cannot be told from a long outage. So nothing runs out for five minutes, and what then does is renamed and not deleted.

**Cost.** Files that have run out stay until the operator, who is alerted, deletes them.

**Test.** `MessageLifeTest.norDoesAStepOfLedgerTime`, the test after it, and `ShelvedLettersTest`.
