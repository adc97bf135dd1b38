# Liars can evict a member with bad links, and a lying standby can win a seat

**Found by** a model-run review of the known limits. Neither has a cure that keeps the other promises.

## The eviction

With seven seats, two honest members cannot hear member V, and two liars say the same. That is 2f complaints, and V is replaced.

The two honest complainers, and execution, see the same as when nobody lies and V has lost four of its six links. V must go then: four members
can count no vote of it, so the ledger would not outlast two crashes. Any rule that keeps V in the first run keeps it in the second.

| Rule | Why not |
|---|---|
| 2f+1 complaints | Two liars keep a dead member seated by saying nothing |
| A veto by f members that hear V | Those can be the liars |
| Members pass on V's signed results as a sign of life | Liars then keep a member that only they can hear |

Evicting is also the safe side. While V sits, the five honest members are no quorum that can hear each other, so the liars can stop the ledger
by silence. The liars already hold f seats, so the standby is honest, and the swap ends their hold. V's bank is charged an epoch, which
[no longer keeps it from a seat that needs it](epochs-strand-a-member.md). Liars can evict nobody whose links to honest members work.

## The seat by crowding

A standby that will lie behaves as an honest one until it is seated. So a rule that ever gives a crowded seat to an honest standby gives it to the
liar in the same run: `KnownLimitsTest` differs from a passing `SpreadTest` only in what the simulator is told. Never spreading leaves more than f
seats in one site, whose loss stops the ledger.

Nor would that lower the number of banks that must be honest. A standby must replace a member that crashes, so a third liar among the standbys gets
its seat after some honest member's outage. With at most f liars among all those banks, no choice of seats does harm.

Giving a seat only back to a node that had held it was considered. Liars could then gain a seat only where an honest member had failed. But a
crowded genesis, a new location and a site that is gone for good would each need an operator, and the bound on liars would be the same.

**Tests.** One in `KnownStopsTest` and one in `KnownLimitsTest` show these, and are expected to fail.
