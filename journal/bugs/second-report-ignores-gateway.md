# A second `restart report` ignored `--gateway-data`

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** A bank reported, and then again with the option that it had forgotten. The command exited 0 and wrote the first report again. The ledger went on after height 22 with no warning, though the bank had been told `applied` at height 47.

**Cause.** `Withdrawal.report` returned the stored report, unless the ledger had outrun it, before it read the folders of other gateways.

**Fix.** Every run reads the nodes and the gateways. It gives the stored report again only if that presents all their certificates and offers the nodes' present keys. So a volume that was mounted after the first run is read too, and its old key destroyed. Keys that were offered stay, so a plan made again has the same committee.

**Test.** `SecondReportTest`.

**Cost.** None.
