# A member that heard nothing kept getting turns

**Found by** a model-run test of the core on real processes.

**How it showed.** With every connection to one member's port dropped, a view ended in its turn about every 5 s.

**Cause.** Its heartbeats still arrived. It could not know that it was behind, so it did not ask to be skipped, and nobody may demote a
leader that never had the block to build on.

**Fix.** A member that hears fewer than a quorum asks to be skipped, and says that it cannot lead. The first alone passed in the simulator
and failed on a busy machine: there every member asked to be skipped, and the turn went to any that could lead.

**Test.** `DeafMemberTest`, which failed before.

**Cost.** None measured.
