# Copies that raced through an upgraded spare both paid at a writer of 4.0.0

**Found by** a model-run test of a rolling upgrade, on real processes.

**How it showed.** A transaction and a copy that had gained or lost a UETR or `TxId` were sent to the spare at once. Of 24 payments, 10 were made twice.

**Cause.** Before the switch a payment's first name was only in its seal, and cancels held the others. A writer of 4.0.0 takes no name from a seal, so it saw no rival.

**Fix.** Every name gets its cancel. The same run then paid none twice.

**Cost.** One more cancel is sent to the writer with each payment, until the switch.

**Test.** None is left, since messages are now refused before that switch. `FourthReleaseTest` checks the refusal.
