# Honest signatures and refusals of one plan stop the ledger for good

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Of four banks, two signed a plan and two ran `restart refuse` on it, with no warning. `finish` then had two of the three signatures that it needs, and `cancel` two of the three refusals. The signers could sign no other plan. No command leads out, and nobody lied.

**Cause.** A refusal is final at once. With n banks, of which q must sign, n - q + 1 refusals block the plan, but only n - q + 1 + f free its signers. `refuse` does not look at the signatures in the file.

**Fix.** Banks now choose a plan in numbered ballots, and a refusal gives up only one ballot and those before it. The same ends the even split between two plans. [Choosing a restart](../choosing-a-restart.md) has the rules and the proof.

**Test.** `VoterTest`, and in `BallotsTest` `signaturesAndRefusalsOfOnePlanLeaveAWayOnAndTheSamePlanCanBeSignedAgain` and `aLaterBallotEndsAnEvenSplitAndCarriesForwardAPlanThatMayBeChosen`.

**Cost.** The plan's file goes round three times.
