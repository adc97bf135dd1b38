# After a shrink, a ceremony left two committees certifying

**Found by** a model-run review, and a model-run test of what one bank can do to the others.

**How it showed.** Ten seats had become four in blocks that the reporting banks had lost. Three of the four stayed away. The ceremony
did not ask for `--members-gone`, and both committees then certified payments. Nobody lied.

**Cause.** The absent nodes were compared with the f of the roster at which the plan began. The commands decided part of this themselves.

**Fix.** `Doubt.of` is the one place that says what a plan puts at risk, for the commands and the simulator. Lost blocks may hold any act,
so it assumes the smallest committee, of four, and ignores seats and standing. Two governors that have not signed are then a quorum with
one liar, even if they had no node in the plan's rosters. A plan also takes its number of seats, and the seats that a block may name, from
the epoch that it has reached.

**Not chosen.** Looking only at open orders of seats, which misses an order that was itself lost.

**What remains.** Lost blocks may also have admitted and seated banks that no signer's node ever saw. No report can name those. Over two
thirds of the governors approved that admission, so the people who sign know of it.

**Cost.** With seven seats, two absent governors now need the option, where it took three.

**Tests.** `ShrinkingTest.aPlanSaysThatTheSmallerCommitteeMayGoOn`, which is the review's failing test. The plot `seats` now ends three runs in ten with a ceremony.
