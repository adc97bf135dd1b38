# Signers of a restart certify with the old committee when their volumes come back

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Two of four banks lost their data volumes, reported from empty folders, and signed a plan that ended at height 31, with no flag and no warning. The volumes came back. Their nodes voted with a liar that had kept its key, and certified a payment of 900,000.00 at height 47. `finish` then voided it. The ledger also stayed stopped, since the offered keys were in the stand-in folders.

**Cause.** The bank's promise is in `restart.signed`, but a node looks only for a mark in its data folder, which no start writes again. And `Doubt` takes a member for disarmed once its bank has reported, even if the report shows that its key was not destroyed.

**Fix.** The mark lies beside the node's identity key, is read at each start, and stays after the restart. See [Choosing a restart](../choosing-a-restart.md). The same mistake was in more places:

- A member counts as disarmed only once its bank has signed, and `sign` refuses if a node is on another disk than at the report.
- A node that had heard of the restart spoke again at once, with whatever key its disk held. It is now silent until its own ledger has reached the restart.
- A node that was added after `sign` had no mark. `propose add-node` refuses during a ceremony.
- A signature made by 2.0.0 left no mark. While a ceremony is pending, a node also reads the file that 2.0.0 left in the bank's folder.
- In a folder of several banks, `cancel --bank` and `finish --bank` freed all gateways and kept the others' reports. They now end the ceremony for all, and `sign` refuses unless the gateways are held.

If the offered keys are in folders that have been swapped out, the new committee lacks them. Put those folders back, or hold another ceremony.

**Test.** `RestartSignaturesTest.signersStayOutWhenTheirVolumesComeBack` and the test after it, and `BallotsTest`.

**Cost.** After a ceremony, a node with an empty disk answers no gateway until it has caught up to the restart.
