# Fewer than f+1 members ended view after view

**Found by** a model-run review of 4.0.0, and shown in the simulator.

**How it showed.** One liar of seven said `expired` and paused now and then, which ended 21 views in 60 s. Two that said it during a
planned stop ended 32 views in 1.6 s, and the member never became free to go.

**Cause.** A member that had passed over blocks, in a restart or a state transfer, could vote only in the next view. So the others
repeated its wish for one if anybody was gone, and a member that was leaving repeated that of f. Each repetition then counted as a
doubt of its own.

**Fix.** The need went, and the rules with it.

- Such a member rejoins the view. `Rejoining` shows the guard every block that it passed over, from its own block log, through the
  call that execution uses. The guard is unchanged, and still checks each link. `model/ordering.pml` already had that step.
- Nobody repeats another's doubt, so `Doubts.endTheView` is the one count.
- A planned stop asks for another view once, and only if it has itself seen no vote from f members.
- A view outlasts its term of 55 s whatever members say, unless each sees for itself that one does not vote or has reconnected.

| Not chosen | Why |
|---|---|
| Jumping to a final block by a Merkle path | A proof of rival branches may follow up to 64 parent links, which the key would not have checked. Beyond f liars it could be framed |
| Only a higher count | With one of seven down, every transfer would take a fourth trip for up to 55 s after another's restart |
| No term | Liars can bring a single honest member to sign NULLIFY, and it then never votes in that view. It looks exactly like a liar that stops voting, so either both get a new view in bounded time or neither does |
| Ending every view at its term | It costs every bank about 140 ms a minute, to take from liars nothing that they have: one that fails its own turn ends a view a minute too |

**What failed first.** The blocks came 2 s late, since backfill had asked a member that had just lost power. It now turns to
another peer once a member's heartbeats stop.

**The same mistake elsewhere.** A leader can always end its own view, and is then skipped for a minute. But one that resigned, or that had not been seen to
vote for its base, was never blamed, and ended five views in 50 s. Such an excuse now holds once a minute (`SpoiltTurnsTest`). So liars that twice keep
a base from an honest member have it skipped for that long.

**Cost.** A pruning member does not fetch the blocks under a fetched state, so it waits for the view's term, or until the quorum needs it. Members of 4.0.0 still repeat
`expired`, so the storm is possible until they and the liars are at most f together.

**Tests.** `OneWordTest` and `LeftOutTest`. `LivenessTest.oneMemberDownDoesNotRaiseTheWaitForAsLongAsItIsDown` now passes with no view change for it.
`LimitsOfViewsTest.aLiarThatStopsVotingAndSaysItIsLeftOutEndsNoView` shows the view that a liar can still end every 55 s, and is expected to fail.
