# `submit` paid a pacs.008 again if it started while its bank's host restarted

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** Oak, which joined after the genesis, paid a message, and the agent moved to a founder. `submit` started
there while the node and gateway were down, and paid the message again when they came back.

**Cause.** With no one to ask, `submit` used the roster of the genesis. `AgentHistory.firstBankOf` skipped a row whose bank
the roster lacked, so the founder looked like the first bank.

**Fix.** `submit` no longer decides who may pay. The gateway [claims the agent on the ledger](../moved-debtor.md), and tests every
bank of a roster that a quorum confirms after its mark is open.

**Test.** `OneBankPerMessageTest`.
