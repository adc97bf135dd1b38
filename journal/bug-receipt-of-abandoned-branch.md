# A receipt of an abandoned branch counts below the restart

**Found by** a model-run test of the clients, by reading. Fixed for gateways, and open for offline verifiers.

**How it showed.** After a fork and a ceremony, a gateway that asked for the operation at a height below the restart's end took one node's proof
from the abandoned branch, and gave it out as a receipt. The same held for a page of the feed, and for the result that settles an early certificate.
`verify --epochs` and the TypeScript verifier accept such a receipt too. A fork takes more than f liars.

**Cause.** Below a restart both branches have valid certificates of the committee in office. Nodes
[already took only the restart's history](bug-abandoned-branch-fetched-again.md) from each other, and gateways did not.

**Fix.** Nodes prove an old height to a gateway as they do to a peer, from the restart above it. A gateway that knows of a restart takes no
certificate below it. Every certificate reaches a gateway through `Certificates.verify` or is put together in `Assembler`, and both now refuse,
so no kind of read needs a check of its own.

**Test.** `AbandonedReceiptsTest`.

**Cost.** A receipt from below a restart carries that restart and a history path, and the node reads one block for each level of the tree. If every
node has lost a stretch of blocks, a ceremony can also put the heights below that stretch out of reach, since the path may need one of its blocks.

## Why an offline verifier cannot tell

This holds for one that has only the receipt, the genesis and the epochs or `restarts.json`.

A receipt that was issued before the ceremony is a commit with 2f+1 valid signatures, on either branch. All that the epochs hold of the kept branch's
heights is the history root of its end. Whether a commit lies under a root can be decided only with a path, which did not exist when the receipt was issued.
Had the banks kept the other branch, both receipts would be the same bytes, and the epochs would differ only in hashes that say nothing without that path.
So a verifier takes both or refuses both, and to refuse would void every true receipt from before any ceremony, with a fork or without.

A restart could list the abandoned commits, but only those that somebody hands in, and liars can sign further ones.

A model-run check of this argument showed what would tell them apart. The end's history root commits to every kept commit, so a verifier that also had the list of their hashes, 32 bytes a height,
could check the list against the root and then judge every old receipt unchanged. The path for the receipt's height would do the same. Neither file exists yet, and neither was built.

What settles it today is to fetch the receipt again. It then rests on the restart's end, and no receipt of the abandoned branch can.

**Test.** `AbandonedReceiptsTest.aVerifierThatKnowsTheRestartRefusesAReceiptOfTheAbandonedBranch` is expected to fail.
