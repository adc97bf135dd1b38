# A gateway of the preview went on paying under version 5

**Found by** an independent review of the design, and again by an independent test of the upgrade with the real preview (3d290248).

**How it showed.** A gateway that was left behind at the switch opened its bank's chain and went on as under version 4. Its transfers carried no check, so beside a later gateway that reserves nothing, a payment could be credited twice.
As a writer it also kept its twin's queue from going.

**Cause.** The switch closes every chain, and an opening must name the branch. The preview already knew how to name it, although it reports only version 4.

**Options.**

| Way | Why not, or what was chosen |
|---|---|
| Let version 5 demand a new mark in execution | The preview's nodes execute version 5. One that was left behind would sign another result than ours, and be convicted |
| Write version 5 as another number, at which those nodes stop | That is a sixth version under another name, in the genesis, the acts and both verifiers |
| Refuse such gateways at the sockets | A node of the preview would relay their batches |
| **Members do not vote for an opening that lacks a new mark** | Execution is unchanged. A switch needs 2f+1 seats on this release, so old members and liars together are no quorum |

The mark had to go into the 8 random bytes of the nonce, since execution compares all the rest. It takes 4 of them. So an old opening passes once in 2^32 tries, and two gateways that open on the same predecessor draw the same nonce as rarely.

A spare of the preview could still have paid through an upgraded writer. Its letters count from a lower number than ours, and the writer takes those only under an opening that names no branch.
The folder mark of version 5 is now `format-7`, because the preview knew `format-6` and would have opened such a folder.

**A wrong first step.** The check was first made under every version. But 4.0.0 wrote random bytes where the branch now is, and `RulesSwitchTest` showed that its openings were then refused under version 3.

**Cost.** A leader of the preview loses its view when it proposes such an opening. An independent test of this cure showed more: with such a member and such a gateway left behind, the loss of one more member of four stopped the ledger for the remaining 58 s of the run.
So that member counts as down, as a node of any earlier release does after a switch. The code for spares of 4.0.0 is gone.

**Tests.** `PreviewGatewayTest`, and `RulesSwitchTest.anEarlierSparePaysThroughAnUpgradedWriterOnlyUntilTheSwitch`. Both failed without the cure. The drill `upgrade` now starts from the real preview, and asks its gateway to pay after the switch.
