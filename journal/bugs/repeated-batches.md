# A lying leader had 32 MiB of repeated batches stored in each turn

**Found by.** The seed search: seeds 2500214 and 2540646 of `liars` on d97caa40.

**How it showed.** A block log grew beyond the check's bound. A leader had sent 30 blocks of repeated batches, and members voted for all of them within a millisecond.

**Cause.** Padding was judged only by execution, which follows the votes. It was first thought that the check was wrong, since the manual allowed 32 MiB in flight. But that is for each turn, and a voter can tell beforehand which batches advance no head.

**Fix.** Once the unexecuted chain holds over 1 MiB of acts and of batches that advance no head, a voter backs only empty blocks on it until it has executed more. It waits and does not refuse, since an honest leader's blocks look the same just after a key is revoked. The proposer goes by the same method, `Path.lastHeightWithRoom`. The check is unchanged.

Two ways to 32 MiB in a turn are left: sound batches of the liar's own bank beyond its share of the log, and a base that only liars' tips support, in a view that a liar opens. Either costs the liar a minute of turns.

`FullWindowTest` had filled its window with repeats, which no longer get votes. It now uses sound batches, and asserts that the lock was made. Five of its six cases still fail without their own cure.

**Test.** `RepeatedPaddingTest.membersBackLittlePaddingBeforeTheyHaveExecutedAny`, in which 22 MiB were certified before. The seeds run in `SeedsTest`.
