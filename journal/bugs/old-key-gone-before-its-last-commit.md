# A member destroyed its old key before the block that replaced it was certified

**Found by** `StaleKeyRequestTest`, when version 5 of the rules became the default and changed the timing of its one seed. Of seeds 1 to 30, six failed under version 4 (2, 7, 9, 24, 26 and 29) and three under version 5 (1, 10 and 18).

**How it showed.** A member of a bare quorum [returned with its volume](stale-key-request.md#the-volume-returns-after-the-grant), and its vote made the block with its own request final. That block was never certified, so the ledger stayed stopped with three of four members up.

**Cause.** The fence gave up a key as soon as the node had executed the block that replaced it. But that block ends the epoch, and its certificate needs COMMITs by the old epoch's keys. A COMMIT waits until the decision is on disk, so execution raced a sync. In the trace of seed 1, core-2 takes over the other key as it executes block 10, and never sends a COMMIT for it. Winning the race was not enough either, since nobody could repeat that COMMIT if it was lost.

**Fix.** A replaced key is kept until the block log holds the handover with its certificate. That holds whether the node then takes over another key, makes a fresh one, or stops. Until then the key finishes its epoch as any member's does. It takes no further seat, and the node asks for no key.

**Why it is safe.** No voting rule, message or file changes. The old key signs only through its guard and with its own record, and the guard signs no COMMIT past the end of an epoch. While the key is kept, only an answer to the restart check can show its record to be old, and that still destroys it at once.

**A model-run check by another author** struck 263 simulated runs while the old key was kept, with power cuts, old disks, blackouts and second copies. Nothing was signed twice, and the node always regained its seat. Two fault runs on real processes broke no promise.

| Not chosen | Why |
|---|---|
| Keep the key until its COMMIT is signed | The message can be lost |
| Keep it until the node has seen the certificate | A power loss can take the only copy of that |

Both were rejected by reasoning, and not built.

**Tests.** `StaleKeyRequestTest.norToOneThatAQuorumOfTheOthersHadBegunToGrant` runs those 30 seeds under both versions. `theOldKeyStaysUntilTheGrantIsCertified` loses the COMMITs for a while, with and without a power cut.
