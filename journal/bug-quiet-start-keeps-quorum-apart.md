# The quiet start kept a returning quorum apart for 12 s

**Found by** a model-run test of the quiet start.

**How it showed.** One of four members was down while two others replaced their identity keys. After a blackout those three and a watcher returned, and the first payment came 12.2 and 12.6 s after all were up.

**Cause.** Only the watcher could give the first member the blocks with the new keys, and a quiet member dials only members.

**Fix.** A member that meets a wrong key ends its quiet at once. A member that has moved looks like one that has yet to start, so that case still waits for the 12 s, as may a handover that only a standby has stored. Neither was run. Dialling everyone after 3 s without a quorum was not chosen, since starved hosts take longer than that to start.

**Test.** `QuietStartTest.aMemberThatHasMissedAnothersNewKeyDialsEveryoneAtOnce`.
