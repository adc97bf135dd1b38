# A return was final while one disk had its message

**Found by** reading the project's own list of promises, which admitted it.

**How it showed.** A return to a bank that was not listening was `ACSC`, so its sender stopped resending. The loss of that gateway's disk then lost the message for good.

**Cause.** One saved copy was taken to be enough.

**Fix.** `ACSC` waits for two disks or the acknowledgement. The sender knocks, so a bank that has never polled stores the message too. After half a second it also asks its own bank's other gateways,
which keep and deliver a copy. Without them, a receiver that is down or unwilling could hold a paid return at `PDNG`.

**What failed.** At first a gateway ignored its own parcels, so as not to count its disk twice. That stopped offers to its own bank, which `InboxApiTest` showed. It now reads them, and counts no copy from itself.

**Again, where one process serves both banks.** A model-run test of that fix lost such a process's data folder, and six `ACSC` messages with it: the receiver's copy had counted as the second disk. It now never does. The sender's spare or the backup store is the second, and a start puts back what the store has.

| With no spare | Why not |
|---|---|
| Always wait for the acknowledgement | A small sandbox has one gateway process, so the tutorial's return would never end |
| Put the message on the ledger, encrypted | Every node would keep customers' data for ever |
| Count any backup store | The default is on the data's disk. It counts only [where the blocks have no second disk either](loopback-is-no-disk.md) |

A process that serves both banks on a real ledger, with no spare and no store elsewhere, says `message_not_saved` until the acknowledgement.

**Cost.** If neither the receiver nor another gateway of the sender is listening, a paid return is `PDNG` with `message_not_saved` until one is. A knock reaches only a bank's writer, so a spare helps only once it has used messages.
The message still runs out after seven days with no acknowledgement, which bounds the disk that another bank can fill. A resend delivers it again.

**Test.** `MessageLifeTest.aReturnIsFinalOnlyOnceItsMessageIsOnTwoDisks`, `aBankThatHasNeverUsedMessagesIsWokenToKeepAReturn`, `withNoSpareItIsFinalOnlyOnceItIsTaken`, `SharedDiskApiTest` and `MessageSeedsTest`.
