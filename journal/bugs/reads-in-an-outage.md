# What was certified could not be read without a quorum

**Found by** model-run checks of a record of requests.

**How it showed.** Reads with `own_floor` got 503 in an outage: always if only members were left and the ledger had been busy, and at every node once fewer than f+1 members were up.

**Cause.** A member has one state, and its last final block had no COMMIT certificate. And a node that could not tell whether it was up to date answered nothing, though the caller had said which height would do.

**Fix.** A member keeps the undo of a final block until that is certified, for up to 32 blocks. When certificates stop for 250 ms it proves from the last certified state.
A node that has been up to date since its start answers any read whose least height it has. A gateway's own looks for news still go only to nodes that are up to date.

**Test.** `OwnFloorTest`, and `SpeculationTest` for the kept states.

**Cost.** Undo for the blocks that a member has not speculated on. Not measured. None is kept at a peak or across a block with an act, so there only a follower can answer.

**Wrong at first.** A block can replace the tree of held amounts, so a kept state's savepoint is counted for each tree.

**A stale answer.** Such a read also succeeds at a gateway that is cut off with one node, and the TypeScript client stayed there while its spare was well. The answer now has the header `meridian-stale`, and
our clients then try the other gateway. `gateway.test.ts` and `GatewayCallsTest` show it.

## A height with only an early certificate

**Cause.** Every reply was proved against a COMMIT certificate, which takes a quorum.

**Fix.** For balances. Once its early certificate is a second late, the gateway shows it to the members, who take the block as final. It asks one for the accounts at exactly that height, and checks the paths
against the certificate that it holds. The file is `meridian-balance/2`, which both verifiers check: enough OUTCOMEs, of the committee in office, below the end of its epoch.

**Test.** `OwnFloorTest`, whose known failure now passes, and the vectors `balance-early*`.

**Cost.** A second form of the balance's file, which older verifiers refuse. It comes only where the answer was 503. `BalanceProof.anchor()` is null for it, and `commit()` serves both.

**At a spare.** A model-run test found that only the writer could do this, since a spare held no early certificate. The writer now sends each late one down its lines, and the spare checks it and keeps it like its own.
`OwnFloorTest` failed before. That costs nothing while COMMITs come within a second.

**Left.** A spare gets no certificate from a writer that dies in that second, and members which restart in the outage no longer have the state.
Also the feed, receipts and the ledger's facts at that height, which are 503 until the quorum is back. A member serves the feed from its block log, which takes only certified blocks. This could be built, and was not attempted.
A large block may have no root of the accounts, and then no state at that height can be proved, whatever its certificate. For the feed, `OwnFloorTest` has a known failure.

## A node that starts in the outage

It cannot tell an old copy of its disk from its own until it hears f+1 members, and a node must catch up before it answers. So it declines, and the read gets 503. A standby that was restarted and one that was put back on last week's disk start on bytes of the same kind, and with the members down neither hears anything. So whatever the first answers, the second does. Serving it would be one condition less in `Reads`, and would give that rule up. It is a limit, which `OwnFloorTest.aStandbyThatStartsInTheOutage…` pins.
