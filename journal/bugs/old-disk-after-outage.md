# An old disk was not fenced after a general outage, and its honest bank was convicted

**Found by.** A model-run test of ordering on real processes.

**How it showed.** All members were killed, and one came back on a copy of its disk from 25 s before. It took its seat, denied a vote in its next NULLIFY, and was convicted.

**Cause.** Members answered its restart query while they were still loading, with nothing. It took 2f empty answers for a clearance, and never compared again.

**Fix.** A member answers only once it has read its signing record and its block log. The asker goes on asking those that have not answered, and compares every certificate that it sees with its record for as long as it runs. A forgotten FINALIZE is now noticed in a later view too, since the lock outlives the view.

That much was the suggested cure, and it was not enough. A certificate holds the 2f+1 quickest signatures, so no disk showed those of a slow member, and that variant still ended in an offence. So each member now stores the last vote that it has seen from each of the others in its signing record, four times a second. They ride on the next vote's sync, and get one of their own only when no vote has come for 250 ms. That adds about a kilobyte to four syncs a second. A first version stored five statements of each. With the simulator's 16 KiB segments that caused enough extra syncs to add 3.5 ms to a swap, and `HandoverTest` failed.

A model-run test of this fix showed that a disk whose key had since been replaced still took its old seat, until catching up fenced it: its peers show only the new key's statements. So an epoch is no longer cleared once f+1 answers name a later one.

What is left is a rollback of under half a second that coincides with a crash of all the others, for a member that no certificate names.

**Test.** `OldDiskTest`. All six cases failed before, and the two with a slow member fail without the stored statements.
