# The note of a missed restart covered one key too few, and stayed too long

**Found by** a model-run review of the stand-in. Its test then showed the second fault, in the simulator. Neither was released.

**How it showed.** A node [compares its key with a restart that it has missed](voided-votes-outlive-a-ceremony.md), and a file notes that until it is done.

- Only the volume's own key was compared. After one more start, the node could take over its stand-in's key unchecked, though that had voted on the voided branch.
- The file could reach the disk after the comparison, and stayed until the roster next changed. A start meanwhile would fence a sound key for its votes on the new ledger.

**Fix.** The stand-in's key is destroyed before the note is deleted. And the node looks for the note again once the block log has passed that roster's height.

**Cost.** A volume that has missed both a restart and a change of its key needs a new key.

**Test.** `AbandonedBranchTest.aVolumeThatMissedTheRestartLeavesNoOtherKeyToTakeOver`. It failed with neither fix, and with only the first.
