# A spare on a new disk read below its last life's answers

**Found by** a model-run test of [the fix for `own_floor`](own-floor-below-own-answer.md).

**How it showed.** It started while there was a quorum, and got its first such read after the quorum was lost.

**Cause.** It asked a quorum for the present height only at that first read.

**Fix.** A spare asks as soon as it has a quorum.

**Test.** `OwnFloorTest.norDoesASpareThatStartedOnANewDiskWhileThereWasAQuorum`.
