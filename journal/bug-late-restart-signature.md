# A late signature on a restart forked a ledger that had gone on

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Four of seven banks signed a restart, and a dishonest fifth held back. The old committee returned, two signers cancelled, and the fifth bank paid 900,000.00 with a COMMIT certificate. It then signed, finished the restart with two others, and paid the same money again on the second ledger.

**Cause.** A signature on a restart cannot be withdrawn, yet its bank went on as if it were. Its nodes followed and helped the old committee, and `restart cancel` forgot the signature once the epoch had changed.

**Fix.** A signature binds its bank until a restart is finished, or its plan can never be.

- Its gateways stay stopped, and it signs no other plan, of any epoch. `finish` with an older ceremony's file frees nothing.
- Its nodes abstain (`Abstention`). They serve blocks and listen for a restart, and neither help nor follow the old committee. So the plan still fits them.
- `restart refuse` is a bank's word that it never signs that plan. With n banks, of which q must sign, n - q + 1 + f refusals leave too few even if f of them lie. Only those let a signer cancel, or sign another plan.
- If the last signer shows its signature only to nodes, `finish` takes it from the bank's own.
- `plan` and `sign` refuse by default while more than f members' banks have not reported. Otherwise the keys that are left, with f liars', are no quorum, so the old committee cannot go on at all.

**Two plans.** An honest bank has one open signature, and two sets of q share more than f banks, so at most one plan is finished. Finishing it frees the signers of the other. They may also refuse each other's plans. If the banks split so evenly that neither plan gets q signatures or enough refusals, the ledger stays stopped, as it did before.

**What we argued that no design can do.** Suppose that more than f members stay away, and the banks say with `--void-lost-blocks` that they are gone. If they come back, they and f liars are a quorum that shares no honest party with the signers. To the signers that is the same as members that are lost, for which the ceremony exists, and to those members it is the same as f others being down, in which they must go on. So both can certify. The restart wins, and the banks that stayed away lose what they were told. No signer is among them.

**What an independent check found.** That argument misses two designs: gateways that believe a certificate only once n - q + 1 + f banks have acknowledged it, or only under those banks' lease. So it does not show that no design can keep the promise. Neither is built.

**Not chosen.** An expiry: a verifier has no clock that it can trust, and the liar can sign in time and show it late. Letting signers take their word back by a later statement: whoever has not seen it follows the restart. A second round of signatures: the liar holds back in the last round, whichever that is.

**Test.** `RestartSignaturesTest` in the simulator, and `CallOffTest` on real processes. The test that showed the bug had two signers go on, which they no longer can, so these replace it.

**Cost.** `sign` restarts all the bank's nodes. Once q - f honest banks have signed, there is no way back: they stay out until the plan is finished. A bank that has replaced its governance key since the plan's roster cannot refuse it.
