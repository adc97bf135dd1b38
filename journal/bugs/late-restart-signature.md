# A late signature on a restart forked a ledger that had gone on

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Four of seven banks signed a restart, and a dishonest fifth held back. The old committee returned, two signers cancelled, and the fifth bank paid 900,000.00 with a COMMIT certificate. It then signed, finished the restart with two others, and paid the same money again on the second ledger.

**Cause.** A signature on a restart cannot be withdrawn, yet its bank went on as if it were. Its nodes followed and helped the old committee, and `restart cancel` forgot the signature once the epoch had changed.

**Fix.** A signature binds its bank until a restart is finished, or its ballot is called off. Its gateways stay stopped, and its nodes abstain. The signature that restarts the ledger is given only for a plan that is chosen, and that can then never be called off. So a late one can only finish what every signer is still waiting for. If the last signer shows its approval only to nodes, `finish` takes it from the bank's own. See [Choosing a restart](../choosing-a-restart.md), and [what is left](old-committee-returns.md) with `--members-gone`.

**Failed first.** One round of signatures, with refusals that were final. It was safe, and [could stop the ledger for good](refusals-and-signatures-deadlock.md).

**Not chosen.** An expiry: a verifier has no clock that it can trust, and the liar can sign in time and show it late. Letting signers take an approval back by a later statement: whoever has not seen it follows the restart.

**Test.** `CallOffTest.aRestartCannotBeFinishedOnceItsSignersHaveGoneOnWithoutIt` plays the case on real processes: four sign, go on and pay, and then the fifth signs. Also `RestartSignaturesTest`.

**Cost.** `sign` restarts all the bank's nodes.
