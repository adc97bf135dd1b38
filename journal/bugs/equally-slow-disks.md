# With equally slow disks, members were swapped out in turn

**Found by.** A model-run test of membership on real processes, with syncs of 300 ms at every node.

**How it showed.** About every 30 s a member was replaced as slow, by a node that was as slow. Each swap cost a bank one of its epochs.

**Cause.** Lateness counted from the judge's own execution, which waits for no sync. A member signs its result up to two syncs later.

**Fix.** Two syncs are allowed for. Their length is the judge's own, or that of the (f+1)th quickest other member if that is shorter.

**What we did not choose.** Counting from the certificate. With f+1 slow members the certificate is as late as they are, so none would be replaced just when they delay every payment.

**Cost.** If all but f members are slow, they are no longer replaced, even by quick standbys. The f could be liars that only claim to be quick.

**Test.** `SwapsAndDisksTest`, which also has four slow members of seven replaced until a quorum is quick.
