# A node with an old disk and a slow clock exited

**Found by** a model-run test of the core on real processes.

**How it showed.** A member came back from an image that was older than its key, with its clock 5 minutes slow. It exited, and told its
operator that a second copy was running. The other way round, a real second copy whose clock was fast did not exit.

**Cause.** The fence told "replaced while I ran" from "replaced in an earlier life" by comparing ledger time with its own clock.

**Fix.** It goes by height. Five seconds after its start, by the monotonic clock, a node asks the members how far the ledger is. Only a
replacement above the highest answer makes it exit. A liar can only make it take a new key instead.

**Test.** `ReplacedKeyTest` has both directions, and both failed before.

**Cost.** One more round of questions in each life of a node.
