# An old disk is not fenced if its lost votes reached only liars

**Found by.** The design of the fence. It is open, and every cure that we know is too costly.

**How it shows.** A member's votes reach only a liar, and its disk is then put back to before them. It signs against those votes, and the
liar can have its bank convicted.

**Why this design cannot notice it.** The node's disk and every honest member's records are the same as if it had been
switched off when the copy was made. So whatever lets a member that was switched off vote with its key lets this one too. A new key at every
start would cure it, but a quorum must order that key, and after a general outage there would be none. An independent check named two more: a quorum could store each vote's intent before the vote leaves, for a round trip, or a hardware counter could date the disk. Such a node counts towards f.

**Test.** `KnownStopsTest.anOldDiskWhoseLostVotesReachedOnlyALiarSignsNothingAgainstThem`, which is expected to fail.
