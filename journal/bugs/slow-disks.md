# Two slow disks started a storm of view changes

**Found by** model-run tests of the core on real processes.

**How it showed.** With four seats and syncs of 700 ms at two of them, a view ended every 2 s, and answers paused for 13.5 s. Four such
disks did better.

**Cause.** A member allowed only for its own syncs. So f+1 quick members ended views that the slow ones, whom the quorum needed, were
about to finish.

**Fix.** Heartbeats give the sender's sync time, or the age of the sync under way if that is more. The timeout allows for the quickest
quorum's, as it does for round trips. Where disks are slow it allows six syncs and not four, since a view's first block also waits for the claim to lead. A member whose sync has run for 2 s also asks to be skipped.

**Test.** `SlowDisksTest`, in which ten views ended in 20 s before.

**Cost.** Eight bytes in a heartbeat. Liars can stretch the timeout to about 12 s, but only while the quorum needs them, when they
could stop it anyway.

**Wrong guess.** On real processes the control with four slow disks then did worse than before, and we blamed the wish to be skipped, which
at first came after 300 ms. The cause was new: the signing record had begun to store the other members' last votes four times a second,
and with syncs over 500 ms those syncs piled up in front of the votes without bound. At most one now waits, and it rides on a vote's
sync if one is queued. `SlowDisksTest` fails without that too.
