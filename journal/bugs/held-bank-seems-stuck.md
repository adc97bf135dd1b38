# A bank that was held to its share of the log seemed stuck, and `up` failed

**Found by** a model-run test of the upgrade on real processes.

**How it showed.** A bank was further ahead of `bank_bytes_per_day` than this release allows. After the upgrade its gateway could not open, and `up` gave up
after 120 s. Payments and `status` said `chain_stuck`, where the manual promises `overloaded`, and nothing but the members' logs named the share.

**Cause.** Only the members reckoned the share. The gateway saw a chain that stood still.

**Fix.** The gateway reads its bank's proven state twice a second anyway, and now reckons the share from that, with the members' own code (`LogUsage`). Its
problem is then `share_used_up`, which `up` passes over as it does a suspension, and callers get `pending` with `overloaded`.

**Test.** `GatewayBacklogTest.aBankThatIsFarAheadOfItsShareIsToldSoAlsoByAGatewayThatOpens` failed before. In the first script, `up` now succeeds and `status` names the share.

**Cost.** One more value of `problem`.

**Not changed.** The opening still waits like any batch, so that gateway cannot call an id unused meanwhile. Exempt openings would let a bank fill the log with them.
