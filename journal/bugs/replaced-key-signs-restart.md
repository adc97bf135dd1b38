# A replaced governance key still reported and signed in a restart

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** A dishonest bank held the key that another had replaced, planned with the roster from before the change, and reported and signed for both. Two banks that had lost their data signed on that word, and a certified payment was undone. A node that had executed the change also confirmed such a plan.

**Cause.** A change of governance key ends no epoch, and a restart may name any certified roster of its epoch. Nobody compared that with a later roster of their own.

**Fix.** Whoever has a later roster holds the restart to it.

- `plan`, `sign` and `finish` check the reports and the signatures under the roster at the ledger's end.
- A node or gateway that hears of a restart from a peer follows it only if over two thirds of its own roster's banks have signed. A node that is loading waits until it has that roster. Overruling a handover took only a third before, which the signatures on a plan that was called off could have supplied.
- A bank with no ledger refuses a plan that ends below a certificate in its own report, and any plan whose reports cannot rule out a lost certificate, unless it adds `--void-lost-blocks`.

**A bank that has lost all its data.** We argued that it cannot tell the old key from the new. That holds only if it may lose everything that it has stored since, and a check pointed out that the ceremony already relies on files beside the identity key. So each node now notes there [the latest keys that it has seen](bank-admitted-in-lost-blocks.md). `sign` refuses a plan with a report under a replaced key, and counts no vote by it, unless [the later key has signed too](no-ceremony-below-new-keys.md). `LostRostersTest.aBankThatHasLostItsDataRefusesAReportUnderAKeyThatItSawReplaced` shows it.

**What is left.** A bank whose nodes never saw the change, or that has lost that file too, and that reaches no honest node. It sees just what it would see had there been no change, so no design can make it refuse. `KnownRestartGapsTest.aBankThatNeverSawAChangeOfKeyRefusesAReportUnderAReplacedKey` is marked `@KnownBug`. Offline `verify` is in the same position.

What matters is whether the restart can be finished. The change was certified, so 2f + 1 members executed it. If at most f banks lie or have a replaced key in other hands, f + 1 of those members' banks do neither, and refuse the thief's report. No bank then confirms without both `--void-lost-blocks` and `--members-gone`. That assumes that they did not crash between executing the block and noting it, and then lose their data.

We first counted only the thief. A model-run test refuted that: with one liar and one victim among four seats, a ceremony finished with `--void-lost-blocks` alone, and the old committee went on. The thief's signature says that the victim's member abstains, and it does not. The signers see exactly what they would see in an honest ceremony from which f members stay away. So asking for `--members-gone` there means asking whenever any member is absent, and f + 1 victims would defeat that too.

**Not built.** A change of key could count as complete only once n - q + 1 + f banks have acknowledged their notes, so that any q signers include an honest one that has it. That needs a signed message from every node, a way to the command, and 12 banks of 30 up for each change. It would add only the case with both options, and the lone bank would still sign.

**Test.** `RestartSignaturesTest.aNodeThatHasExecutedAChangeOfGovernanceKeyRefusesARestartThatNeedsTheOldKey`.

**Cost.** A bank that was admitted, or changed its key, in blocks that only the reports hold counts as absent. If dishonest signers replace their keys on an abandoned branch, a node on it may not follow the restart until it is emptied.
