# A receipt of an abandoned branch counts below the restart

**Found by** a model-run test of the clients, by reading. Fixed for gateways, and then for offline verifiers.

**How it showed.** After a fork and a ceremony, a gateway that asked for the operation at a height below the restart's end took one node's proof
from the abandoned branch, and gave it out as a receipt. The same held for a page of the feed, and for the result that settles an early certificate.
`verify --epochs` and the TypeScript verifier accepted such a receipt too. A fork takes more than f liars.

**Cause.** Below a restart both branches have valid certificates of the committee in office. Nodes
[already took only the restart's history](abandoned-branch-fetched-again.md) from each other, and gateways did not.

**Fix.** Nodes prove an old height to a gateway as they do to a peer, from the restart above it. A gateway that knows of a restart takes no
certificate below it. Every certificate reaches a gateway through `Certificates.verify` or is put together in `Assembler`, and both now refuse,
so no kind of read needs a check of its own.

**Test.** `AbandonedReceiptsTest`.

**Cost.** A receipt from below a restart carries that restart and a history path, and the node reads one block for each level of the tree. If every
node has lost a stretch of blocks, a ceremony can also put the heights below that stretch out of reach, since the path may need one of its blocks.

## Offline verifiers

A receipt that was issued before the ceremony is a commit with 2f+1 valid signatures, on either branch. Whether it lies under the history root of the restart's end
can be decided only with a path, which did not exist then. So a verifier takes both branches or refuses both. We first concluded that it must take both,
since to refuse would void every receipt from before any ceremony. But the banks know whether there was a fork, and usually where it began.

**Fix.** The order that they sign names the last undisputed height, if there was a fork. Above it both verifiers take only a proof from the restart's end or later, and say to fetch it again.
An order that disputes nothing has the same bytes as before.

- `report` adds the forks that the bank's nodes have stored. `--abandon-branch` first notes each node's newest 256 certificates, ever fewer below, its last handovers, and its gateways' certificates.
- `plan` takes the highest of those that the kept branch shares, and stays below every known conflict. Two conflicting commits with one history root also show the place. If nothing does, all since the last restart is disputed.
- Only valid certificates count, so no bank can invent a fork. `sign` refuses a plan that leaves a known conflict undisputed, or disputes with no cause. It does not ask for the same height, since nodes keep different old blocks.

**Failed attempt.** A model-run test of the first fix found two branches that it left undisputed.

- A long abandoned branch whose noted certificates all lay above the kept one's end. That now counts as a fork whose beginning is unknown.
- With no liar: a leader proposed and crashed, the others certified a rival and lost their disks, and the plan kept the leader's tip. Now if a report shows a lost certificate, or a `--highest-seen` that is not proved, the plan's blocks above its last certificate are disputed.

A model-run review found that `cancel` forgot an abandoned branch. Only `finish` does now, which `FirstReportTest` checks.

**Tests.** `ForkedReceiptsTest` on real processes, `AbandonedReceiptsTest.aVerifierThatKnowsTheRestartRefusesAReceiptOfTheAbandonedBranch`, and the vectors `3/*/fork-*` in Java and TypeScript.
All failed without the verifiers' check. `DisputeTest` has the choice of the height.

**Cost.** True receipts from the disputed heights must be fetched again too. Releases 1.0.0 and 2.0.0 cannot read a restart that disputes any height, nor any later receipt.

**Not chosen.** A file with the hash of every disputed commit of the kept branch would let old receipts pass unchanged, at 32 bytes a height, with no bound.

## What is left

A branch that no report in the plan shows. The banks then see exactly what they would see with no fork, so they sign the same order, and a verifier could refuse its receipts only by refusing
every receipt from before any ceremony. The same holds for a third branch that left earlier than the known ones, and for the part below the lowest known conflict of a branch that only a liar reports.
`AbandonedReceiptsTest.alsoIfNoBankThatReportedKnewOfTheFork` is expected to fail.

The receipt of a lost block whose uncertified rival the plan keeps is [refused, whatever the reports say](void-receipt-of-an-unheard-bank.md).
