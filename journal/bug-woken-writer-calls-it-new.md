# A writer that woke up deposed called an outcome new that a lookup had given

**Found by** the seed search: seed 920295 of `faults`, on 48286a74 and e6c49fc5.

**How it showed.** A bank's second gateway took over at 0.83 s, and the first was paused from 1.21 to 4.28 s. As it woke, it answered a hold with `replayed: false`, though a lookup had already given that outcome.

**Cause.** Not traced. The first gateway may never have heard from the second, which would make it the open case of [that bug](bug-new-after-a-lookup.md).

**Fix.** None: it is open. The same search had one more failure, seed 920007 of `faults` on 48286a74, in which a light load was refused after an overload. It passes since the gateways' window changed, which may only have shifted it.

**Test.** `KnownSeedsTest`, which is expected to fail.
