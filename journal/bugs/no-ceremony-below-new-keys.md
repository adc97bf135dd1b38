# No ceremony could be signed below a third of the banks' new governance keys

**Found by** a model-run test of the second round of fixes to the ceremony and the clients.

**How it showed.** Two of four banks replaced their governance keys, and every copy of the ledger with those blocks was lost. With the new keys `plan` refused, and with the old ones `sign` did. No option helped.

**Cause.** A plan counts the keys of the roster where the ledger ends, and `rotate-key` threw those away. Since the [fix for stolen keys](replaced-key-signs-restart.md), a node also refused a key that it had seen replaced, whoever held it.

**Fix.** `governance.key` keeps the keys that it replaces as further lines, so they go offline and into backups with it. A bank signs its report with all of them, and the planner takes the one that its roster names. Under such a roster the bank signs each vote with all of them too. A bank whose nodes saw the change counts a report or vote only if the latest key that they saw has signed the same. A thief lacks that key, and the bank has every key that any node can have seen. Approvals keep their format, so no verifier changes.

The restart voids the change, and the replaced key is in force again. `finish` says so, and `rotate-key governance` signs with it, as no other command does.

**Not chosen.** Carrying the signed act of the replacement in the plan. Approvals under the new key would then need that act in every later receipt and every verifier. It is no safer: with the public acts, whoever steals the present key speaks for the earlier ones just the same.

**What is left.** 1.0.0 and 2.0.0 kept no replaced key, so one of theirs must come from a backup.

**Test.** `LostRostersTest.banksRestartWithTheKeysThatTheyHoldThoughNoCopyOfTheLedgerHasThem`, and `aBankThatHasLostItsDataRefusesAReportUnderAKeyThatItSawReplaced` for a thief's report and votes.

**Cost.** Whoever steals the file gets up to 64 retired keys with the present one, until the bank deletes them.
