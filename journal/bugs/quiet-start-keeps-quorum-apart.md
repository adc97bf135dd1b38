# The quiet start kept a returning quorum apart for 12 s

**Found by** a model-run test of the quiet start.

**How it showed.** One of four members was down while two others replaced their identity keys. After a blackout those three and a watcher returned, and the first payment came 12.2 and 12.6 s after all were up.

**Cause.** Only the watcher could give the first member the blocks with the new keys, and a quiet member dials only members.

**Fix.** A member that meets a wrong key ends its quiet at once. A member that has moved looks like one that has yet to start, and so does a former member if only a standby has stored the handover. So from 5 s on, a member also ends its quiet unless it is in touch, both ways, with a quorum of each committee that it knows.

**Why that is enough.** A quiet member lacks only the links to nodes without a seat. If it has a quorum both ways, it needs none of them for service. If it has not, it has them from 5 s on, whatever the cause. A standby answers whoever dials it, and serves its stored blocks.

**Cost.** If more than f members are up 5 s before a quorum is, standbys and watchers wake and compete with the late ones for CPU, where they waited 12 s. 3 s was not chosen, since starved hosts take longer than that to connect.

**Test.** `QuietStartTest.aMemberThatHasMissedAnothersNewKeyDialsEveryoneAtOnce`, and the two tests after it. A model-run test on real processes, with two members moved, had service 11.6 and 12.3 s after all were up, and 5.4 s with the fix. The handover was not run on real processes.
