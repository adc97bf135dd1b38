# A participant's `approve` seemed to work

**Found by** a model-run test of the operator's tools.

**How it showed.** In a folder that has nodes, it signed an approval that counts for nothing.

**Cause.** The roster was asked only in a folder that has nothing but gateways.

**Fix.** It is asked wherever the command is not offline.

**Test.** `ParticipantsVoteTest.aParticipantCannotApproveInAFolderThatHasNodes`.
