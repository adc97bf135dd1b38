# Signers of a restart certify with the old committee when their volumes come back

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Two of four banks lost their data volumes, reported from empty folders, and signed a plan that ended at height 31, with no flag and no warning. The volumes came back. Their nodes voted with a liar that had kept its key, and certified a payment of 900,000.00 at height 47. `finish` then voided it. The ledger also stayed stopped, since the offered keys were in the stand-in folders.

**Cause.** The bank's promise is in `restart.signed`, but a node looks only for a mark in its data folder, which no start writes again. And `Doubt` takes a member for disarmed once its bank has reported, even if the report shows that its key was not destroyed.

**Fix.** None: it is open. The mark could be kept beside the genesis, and read at each start. See also [wiped-signer-takes-a-seat](bug-wiped-signer-takes-a-seat.md).

**Test.** `KnownCeremonyGapsTest.signersStayOutWhenTheirVolumesComeBack`, marked `@KnownBug`. It runs in the simulator and writes the mark as `sign` does, so a fix that moves the mark must move it there too.
