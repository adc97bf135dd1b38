# A bank that could not write at its upgrade marked a later directory

**Found by** a model-run test of the wait for late banks.

**How it showed.** B01 paid a pacs.008 under 2.0.0, and was suspended at its upgrade. The agent moved, B01's directory followed, and its gateway was restarted. Once reinstated it
said that it had marked its agents, and the new bank paid the resend. Such a bank also waited, for good, for one that had joined during its suspension.

**Cause.** The data folder kept only that there had been an upgrade. The directory and the roster were those of the moment at which the bank could first write.

**Fix.** What a bank puts on the ledger comes from its `UpgradeNote`. The first start reads the whole directory and writes its agents there, before the folder is marked and before anything is sent.
The number of banks is added from the first roster that is confirmed, which a spare or a suspended bank can read too. The roster at hand would not do, since it may lack a bank that has paid.

**Why that is enough.** A folder is marked only after its note is durable, the agents in a marked folder's note never change, and no later directory is read for the marks. So a suspension, no quorum, no room and
a crash only delay them. A start that ends before the folder is marked leaves a note to which the next one adds, since the earlier release may have run in between. A spare does the same on its own folder.
Banks keep their index, name and BIC, so their number fixes the rest. A damaged note marks nothing, and the others go on waiting.

**Test.** `LateBanksTest.oneThatIsSuspendedAtItsUpgradeIsAwaitedUntilItHasMarkedTheAgentsThatItHadThen`, `JoinedSinceTheUpgradeTest` and `InheritanceTest`.

**Cost.** At that one start a gateway serves nothing until it has indexed a large directory, and does not start if that has a mistake.

**What remains.** A gateway's upgrade is its own first start. A spare's therefore [no longer counts](copied-note-takes-a-later-directory.md). A bank whose gateway is first started after another has joined waits for that one until it waives it.
