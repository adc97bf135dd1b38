# A signer could not be freed by banks that had since replaced their governance keys

**Found by.** Reading, in a model-run test of the ballots of the restart ceremony.

**How it showed.** A bank accepted a plan, the old committee went on, and so many others replaced their governance keys that too few could refuse: two of four banks, or 18 of the other 29. The signer stayed out.

**Cause.** Refusals count under the plan's roster, and the signer's nodes learn no later one.

**Fix.** A bank [keeps its replaced keys](no-ceremony-below-new-keys.md), and refuses with the one that the plan names. Its promises are the same under any key, so the proof of the ballots is unchanged.

**Test.** `OutrunPlanTest.banksThatHaveSinceReplacedTheirKeysCanCallOffAPlan`, on real processes.

**Cost.** None of its own.
