# A restart report went through while the ledger ran, with no way back

**Found by.** A model-run test of the operator's tools.

**How it showed.** With the bank's node down, `restart report` succeeded although its gateway was paying. The gateway then never started. By reading, files left from that attempt would have stood in for the holdings at a later ceremony, whose signing records were then destroyed unseen.

**Cause.** The guard asked only nodes, only `finish` ended the hold, and a leftover file was trusted in place of the nodes.

**Fix.** The guard asks the gateways too. A bank that sees nothing cannot tell, so `restart cancel` is the way back, once its node sees the ledger advance and unless it has signed a restart of that epoch. A report always reads the nodes, and adds what an earlier attempt salvaged. One that the ledger has outrun is made again. `finish` checks that a node in a later epoch got there by this restart, and only then writes `roster.json`; no test covers that.

**Test.** `RunAgainTest.aReportIsRefusedWhileAGatewaySeesProgressAndCanBeCalledOff` and `LeftoversTest`.

**Cost.** `report` takes two seconds more.
