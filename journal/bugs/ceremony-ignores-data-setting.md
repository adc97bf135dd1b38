# The restart ceremony ignored the setting `data`

**Found by** a model-run test of the operator's tools.

**How it showed.** Two banks kept their nodes' data on another disk. Each reported height 0 from a whole disk, its real voting key was not destroyed, every step exited with 0, and the ledger never resumed.

**Cause.** The ceremony and the launcher's choice of a heap took the folder from `cluster.json`, which has it as it was at the creation. The process goes by its settings.

**Fix.** `Cluster.dataOf`, which all of them use, reads the process's settings. It fails if they cannot be read, since a guess could name an old copy.

**Wrong at first.** That failure also ended `up` at the node with a typo, so the processes after it were never launched. A model-run test of the fix found it. The launcher now leaves the mistake to the node.

**Test.** `EditedSettingsTest.aRestartReportHoldsWhatIsInTheDataFolderThatTheSettingsName` and `aTypoInOneNodesSettingsKeepsNoOtherProcessFromStarting`.
