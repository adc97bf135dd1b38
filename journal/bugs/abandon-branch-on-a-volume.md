# `--abandon-branch` failed where a node's data folder was a mount point

**Found by** a model-run test of the operator's commands.

**How it showed.** It destroyed the voting key, and then failed with "Device or resource busy" at each try. A link to a volume was moved aside, which left the node on the root disk.

**Cause.** It renamed the folder itself.

**Fix.** It moves the contents into `abandoned-N` inside the folder, as a node does by itself. The lock, the format's marker and `lost+found` stay. A try that is cut short is finished by the next, since the old report is forgotten last.

**Test.** `FirstReportTest.anAbandonedBranchLeavesTheNodeOnItsVolume`.

**Cost.** None.
