# Honest signatures and refusals of one plan stop the ledger for good

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Of four banks, two signed a plan and two ran `restart refuse` on it, with no warning. `finish` then had two of the three signatures that it needs, and `cancel` two of the three refusals. The signers could sign no other plan. No command leads out, and nobody lied.

**Cause.** A refusal is final at once. With n banks, of which q must sign, n - q + 1 refusals block the plan, but only n - q + 1 + f free its signers. `refuse` does not look at the signatures in the file.

**Fix.** None: it is open. `refuse` could decline when the file's signatures leave too few banks for a call-off, which leaves a race. Numbered rounds, as in a view change, might close that too.

**Test.** `KnownCeremonyGapsTest.honestSignaturesAndRefusalsLeaveAWayOn`, marked `@KnownBug`. Four of seven banks sign and three refuse. It calls `Promises`, and not the commands.
