# A bank that had destroyed its old governance key could not report

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** `restart report` failed with `key_unavailable` after the token of a replaced key had been wiped. By then it had stopped the gateways.

**Cause.** A report is also signed with every replaced key that the bank keeps, and one failure ended the command.

**Fix.** A replaced key that cannot sign is passed over, with a note. Only a plan that goes back below its replacement needs it.

**Test.** `BallotsTest.aBankReportsAnewAfterARestartThatItsNodeFollowedAndWithoutAKeyThatIsGone`.
