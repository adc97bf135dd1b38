# Clocks decided whether a view could keep its base

**Found by** the seed search (seeds 2550796 and 3520467 of `faults`), a model-run review of early certificates, and model-run tests
of the core on real processes.

**How it showed.** Four ways, with one cause:

- One clock was an hour fast while the other members were down. A bare quorum then opened no view, even with that clock set right.
- All clocks were set right during a short split. No view opened, with every member up.
- f+1 clocks of a bare quorum jumped back, and no view opened.
- Two liars and one or two fast honest clocks took ledger time a day ahead, for good.

**Cause.** Tips outlive views, so every opening may have one base. Each voter judged that base's time by its own clock and by
unsigned heartbeats. It cannot tell f honest tips from f lying ones, so each threshold traded a stall against the liars' gain.

**Fix.** Members sign readings of their clocks. A vote becomes a tip only with a quorum's readings that allow its time, or with its
lock's time. The readings are synced with the tip, go with the NULLIFY, and stand in the opening. Voters ask the opening and no clock.
A reading lasts for 256 blocks, so liars cannot save up short jumps of different clocks over an epoch.

**Tests.** `InheritedTimeTest` has each of the four, and each failed before. The two seeds no longer play the same run, so their
stories are scenarios there. `OpeningTest` and `OutcomeRulesTest` hold the rules, and the model has the goals `hurried` and `refused`.

**Cost.** Each member makes five signatures a second and checks five of each other member. A heartbeat grows by 90 bytes, and the
signing record by about 450 a second with seven members. An opening with clocks has a new version, and the record a new kind. A member that lacks a quorum's
readings votes as before but signs no voted OUTCOME, so a transfer takes four trips.

**What is left.** A tip from release 2 has no readings, so the opener uses the present ones. If that tip is ahead of a bare quorum's
clocks at the upgrade, the view waits for those clocks or for another member, as it did before.

**Wrong guesses.** Letting the opener accept a base by its own clock looks harmless, but liars could then have it choose a base that a
slower voter refuses, in every view. The first scenario for the liars passed on the old code: honest NULLIFYs came before the opener had
fetched the liars' block. The clocks first lay in the marks of every sync. That filled the simulator's small segments sooner, and
`BoundedTermTest` failed by 0.15 ms. With the clocks stored apart it passes. Over 29 seeds of that scene a quorum has nullified after 42.9 ms on
average, against 42.2 ms before the fix. We did not trace that difference.
