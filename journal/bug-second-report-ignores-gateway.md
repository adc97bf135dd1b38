# A second `restart report` ignores `--gateway-data`

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** A bank reported, and then again with the option that it had forgotten. The command exited 0 and wrote the first report again. The ledger went on after height 22 with no warning, though the bank had been told `applied` at height 47.

**Cause.** `Withdrawal.report` returns the stored report, unless the ledger has outrun it, before it reads the folders of other gateways.

**Fix.** None. It is open.

**Test.** `KnownSecondReportTest`, marked as a known bug.
