# No ceremony can be signed below a third of the banks' new governance keys

**Found by** a model-run test of the second round of fixes to the ceremony and the clients.

**How it showed.** Two of four banks replaced their governance keys, and every copy of the ledger with those blocks was lost. With the new keys `plan` refused, and with the old ones `sign` did. No option helped.

**Cause.** A plan counts the keys of the roster where the ledger ends. Since the [fix for stolen keys](bug-replaced-key-signs-restart.md), a node also refuses a key that it once saw replaced, even if that block is lost.

**Fix.** None: it is open. The manual has the way out that the test's control took: report with the old keys, and delete the nodes' notes. A cure would have the nodes keep the signed act beside the note, so that a plan can carry the change of key.

**Test.** `BallotsTest.banksRestartWithTheKeysThatTheyHoldThoughNoCopyOfTheLedgerHasThem`, which is expected to fail.
