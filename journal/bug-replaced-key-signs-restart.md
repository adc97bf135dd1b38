# A replaced governance key still reported and signed in a restart

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** A dishonest bank held the key that another had replaced, planned with the roster from before the change, and reported and signed for both. Two banks that had lost their data signed on that word, and a certified payment was undone. A node that had executed the change also confirmed such a plan.

**Cause.** A change of governance key ends no epoch, and a restart may name any certified roster of its epoch. Nobody compared that with a later roster of their own.

**Fix.** Whoever has a later roster holds the restart to it.

- `plan`, `sign` and `finish` check the reports and the signatures under the roster at the ledger's end.
- A node or gateway that hears of a restart from a peer follows it only if over two thirds of its own roster's banks have signed. A node that is loading waits until it has that roster. Overruling a handover took only a third before, which the signatures on a plan that was called off could have supplied.
- A bank with no ledger refuses a plan that ends below a certificate in its own report, and any plan whose reports cannot rule out a lost certificate, unless it adds `--void-lost-blocks`.

**What no design can do.** In one run nobody changes a key, the ledger stops at height H, some banks lose their data, and q honest banks restart it, as they must be able to. In another it goes on, one of those q banks replaces its key, and any number of banks store the change. Then every honest one among the other signers loses all that it has stored since H, which a ceremony must allow. The liars and the thief of the old key send what was sent in the first run, and the banks that remember are cut off. The honest signers see the same in both runs, so they sign in both. Offline `verify` is in the same position.

**The design that an independent check named.** A change of key could be complete only once n - q + 1 + f banks have stored it. Any q signers then include an honest bank that once had it, which helps against signers that were only behind. It does not help here, where that bank is among those that lost their data. It would have to store the change where no loss is allowed, beside its offline governance key, and that makes each change a ceremony of 12 banks of 30, during which the stolen key stays in force. It is not built.

**What is left.** It takes all of these: a thief with a replaced key, and no honest signer whose node holds the change or can fetch it. The robbed bank's own report is forged, so a look at the plan by that bank shows it. `KnownRestartGapsTest.aBankThatHasLostItsDataRefusesAReportUnderAReplacedKey` is marked `@KnownBug`.

**Test.** `RestartSignaturesTest.aNodeThatHasExecutedAChangeOfGovernanceKeyRefusesARestartThatNeedsTheOldKey`.

**Cost.** A bank that was admitted, or changed its key, in blocks that only the reports hold counts as absent. If dishonest signers replace their keys on an abandoned branch, a node on it may not follow the restart until it is emptied.
