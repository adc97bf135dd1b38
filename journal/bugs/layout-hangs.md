# `layout` hung once in a few hundred runs

A test of `layout` once waited five minutes for it, and 163 runs by hand were fine. The streaming of opening balances had just changed and was the first suspect, wrongly: it has no second thread on that path.

With the JVM told that it had two to four processors, and no start-up cache, one run in 380 hung, and a dump of its threads showed why. Thirty banks' keys were made on virtual threads. One of them was inside a class initializer of BouncyCastle, waiting for a jar's lock, and others waited for that class. Neither kind can leave its carrier in JDK 25. The jar's holder waited for a lock of the JDK's cleaner, which had been handed to a virtual thread that now had no carrier to run on.

That work now has ordinary threads. Loading the classes first would have cured only this pair of locks. Any burst of virtual threads that is the first to use a class has the same risk, the more so with few cores.

## The servers had it too

A restarted gateway or node meets just such a burst: each feed's page waited for its turn on a virtual thread, and metrics, reports and reloads ran on them. `ColdBurstTest` forces the same shape through a real server, which then never answered. We did not catch a process doing it by chance.

| Option | Why, or why not |
|---|---|
| More carriers | Callers decide how large a burst is |
| An ordinary thread for each virtual one | A caller could pipeline thousands of calls that wait for a turn |
| **No virtual threads, and no thread for waiting** | Chosen. A turn is a future, and work that blocks has eight threads for each party and route |

The commands lost theirs too, so that `BoundariesTest` can forbid them in the whole product. `submit` pays with two threads for each bank in its file.
