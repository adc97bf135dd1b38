# No view opens when a proposer has signed two branches and f others are down

**Found by.** The design of early certificates, and again by a model-run review of ordering. It is open.

**How it shows.** A leader shows f honest members one block and f others another, and f further members are down. The 2f+1 that are up
make no valid opening, so the ledger waits until one more returns.

**Why no design with a certificate of 3f votes has a cure.** Either branch may have a voted certificate. Its signers would be its f tips, the f
members that are down, the proposer, and f-1 liars among the tips of the other branch, who now hide that vote. Both worlds look the same to
those that are up, so any base may void a certificate that a bank holds. The case also takes f+1 faults: only 2f honest members are up. A voted
certificate of all 3f+1 would cure it, at the price of the three trips whenever one member is slow. The 10 s need 2f+1 honest members.

**Test.** `LimitsOfOrderingTest.aQuorumOpensAViewAfterAProposerSignedTwoBranches`, which is expected to fail.

**An independent check** found the argument sound, and so did a second.

**Why the cure was not built.** It would not give the 10 s. One of the 2f+1 that are up is the proved cheat, and under any protocol it stops the ledger by
not voting. So the cure helps only where the cheat goes on to cooperate. It would change what every verifier accepts as an early certificate, and the rule for
a view's base, and cost each transfer a trip whenever any one member is slow.

**A third attempt to refute it** tried to keep the certificate of 3f votes.

| Idea | Why it fails |
|---|---|
| Believe the proposer's own tip | It can have signed an OUTCOME for one branch and name the other |
| Ask the gateways which certificate exists | The one that holds it may be down, and silence proves nothing |
| Keep both blocks, one after the other | An OUTCOME signs a height and a result, and the second block would have neither |
| Leave the proposer out of the 3f signers | Every other member must then be prompt, which is the cure above under another name |
