# `submit` paid a pacs.008 again if it started while its bank's host restarted

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** Oak, which joined after the genesis, paid a message, and the agent moved to a founder. `submit` started
there while the node and gateway were down, and paid the message again when they came back.

**Cause.** With no one to ask, `submit` used the roster of the genesis. `AgentHistory.firstBankOf` skipped a row whose bank
the roster lacked, so the founder looked like the first bank.

**Fix.** The earliest row counts even if the roster lacks its bank. The transaction is then neither paid nor rejected: it
stays `PDNG` with `ask_former_bank`.

**Test.** `AgentHistoryTest.aFirstBankThatTheRosterLacksHoldsThePaymentBack`. It replaces
`aBankThatTheLedgerLacksHasPaidNothing`, which asserted the skip.

**Cost.** A misspelt bank in an agent's earliest row holds its payments until the row is deleted from the history.
