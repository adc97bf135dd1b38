# A replaced governance key still reported and signed in a restart

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** A dishonest bank held the key that another had replaced, planned with the roster from before the change, and reported and signed for both. Two banks that had lost their data signed on that word, and a certified payment was undone. A node that had executed the change also confirmed such a plan.

**Cause.** A change of governance key ends no epoch, and a restart may name any certified roster of its epoch. Nobody compared that with a later roster of their own.

**Fix.** Whoever has a later roster holds the restart to it.

- `plan`, `sign` and `finish` check the reports and the signatures under the roster at the ledger's end.
- A node or gateway that hears of a restart from a peer follows it only if over two thirds of its own roster's banks have signed. A node that is loading waits until it has that roster. Overruling a handover took only a third before, which the signatures on a plan that was called off could have supplied.
- A bank with no ledger refuses a plan that ends below a certificate in its own report, and any plan whose reports cannot rule out a lost certificate, unless it adds `--void-lost-blocks`.

**What we argued that no design can do.** To a bank that has lost all its data, the old key and the new look alike until someone shows it the change. If all who vouch for a plan lie, and with the stolen key they are more than f, it can be misled. Its wiped node learns the change from any honest one that it reaches. Offline `verify` is in the same position.

**What an independent check found.** That argument misses a design in which a change of key is complete only once n - q + 1 + f banks have stored it, where q of the n banks must sign a restart. So it does not show that no design can keep the promise. That design is not built.

**Test.** `RestartSignaturesTest.aNodeThatHasExecutedAChangeOfGovernanceKeyRefusesARestartThatNeedsTheOldKey`.

**Cost.** A bank that was admitted, or changed its key, in blocks that only the reports hold counts as absent. If dishonest signers replace their keys on an abandoned branch, a node on it may not follow the restart until it is emptied.
