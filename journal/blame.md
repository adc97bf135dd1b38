# Blaming only the guilty

## The problem

Liars must not be able to have an honest member skipped, and no bank may have an honest leader deposed. [turns-under-attack.md](turns-under-attack.md) argued that they could.
Each way became a test, and each failed. The figures are from the simulator, one seed each.

| Attack | Before | Now | Test |
|---|---|---|---|
| A liar keeps its last block from its successor | The successor was skipped for a minute | Nobody is | `FramedMembersTest` |
| Two liars join one honest doubt | The leader was skipped for a minute | Nobody is | `FramedMembersTest` |
| Two of three banks send the leader everything late | It was skipped as slow | It is not | `FramedMembersTest` |
| Banks offer acts that exclude each other | Two leaders deposed for padding within a second | No view change | `FramedMembersTest` |
| No liar: one member of four is down, and no vote arrives for 40 s | 61 of 90 views ended because their leader had overdrawn its turn | None in the test's 25 s | `UnfinishedTurnsTest` |

## One principle

A member is judged only by what nobody else could have caused.

- **A view's end proves nothing,** since liars can bring it about. A voter blames a leader only if it doubted that leader itself. A skip takes five members, and so three honest doubts.
- **Nor does a stall, unless the leader had its base.** It shows that by voting for the handover before that is final, or by a final block of its own. A liar can
  avoid blame by not voting, but it could already end a view at its own handover with no blame.
- **A bank can make its own batches late,** so the late ones must be more than f, or all of several.
- **A leader cannot know which acts will be refused,** so it risks no more than voters tolerate, and hands over when half of that is gone. In the scenario the handover alone
  is enough. The bound matters for large acts, and has only a unit test.
- **After more than f failed views an honest leader has failed too,** so the time that they took is forgiven. That replaced the lapse of an account after ten seconds.

What remains: a liar that sends its successor blocks late makes it ask to be passed over, for that round. And banks that are all or most of those that pay can still have members skipped.

## The pause between views is gone

It had been put back because one scenario then waited 1.59 s where 1.5 is allowed. Over 16 seeds of that scenario, the longest wait has a mean of 1,182 ms with the pause and 1,188 without.
It is over 1.5 s in three and in two of them. So the pause did nothing, and `LivenessTest.tidyingUpAfterAStormOfViews...` holds for its own seed but not for all. Why a wait can reach 2.1 s
there, with syncs of up to 100 ms, was traced later to the simulator (`bugs-found-by-simulation.md`).

The silence's own timer now has a test: every voter doubts within 32 ms of a frozen leader's last word.

## It is larger again

| | The release | Before | Now |
|---|---|---|---|
| Lines | 946 | 1,266 | 1,345 |
| Named constants and settings | 31 | 20 | 20 |

The aim was fewer than 946, and it is missed. By a rough count, no set of removals reaches it:

| Rule | Lines | Why it stays |
|---|---|---|
| Padding | 110 | Without it a leader puts 512 KiB of junk into every block of its turn, and the bound on the log's growth in the plot `liars` falls. A liar's own bank can do as much with valid batches, but that bank can be suspended |
| The quick silence | 100 | 60 ms of the longest wait |
| Slowness and giving way | 75 | A member could hold every sixth turn at 1.8 times the calm wait |
| Blame | 45 | A censor would cost a view change in every round |

The release had neither turns nor skipping, which take about 350 lines. One idea is left untried, since only real machines can judge it: skip a member whose vote for a block
comes after that block is final. It would replace the rules for far, lagging and trailing members. On noisy machines it may skip nearly everyone.
