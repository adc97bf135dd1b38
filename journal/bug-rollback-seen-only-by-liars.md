# An old disk is not fenced if its lost votes reached only liars

**Found by.** The design of the fence. It is open, and has no cure.

**How it shows.** A member's votes reach only a liar, and its disk is then put back to before them. It signs against those votes, and the
liar can have its bank convicted.

**Why no design has a cure, short of a new key at every start.** The node's disk and every honest member's records are the same as if it had been
switched off when the copy was made. So whatever lets a member that was switched off vote with its key lets this one too. A new key at every
start would cure it, but a quorum must order that key, and after a general outage there would be none. Such a node counts towards f.

**Test.** `KnownStopsTest.anOldDiskWhoseLostVotesReachedOnlyALiarSignsNothingAgainstThem`, which is expected to fail.
