# `layout` hung once in a few hundred runs

A test of `layout` once waited five minutes for it, and 163 runs by hand were fine. The streaming of opening balances had just changed and was the first suspect, wrongly: it has no second thread on that path.

With the JVM told that it had two to four processors, and no start-up cache, one run in 380 hung, and a dump of its threads showed why. Thirty banks' keys were made on virtual threads. One of them was inside a class initializer of BouncyCastle, waiting for a jar's lock, and others waited for that class. Neither kind can leave its carrier in JDK 25. The jar's holder waited for a lock of the JDK's cleaner, which had been handed to a virtual thread that now had no carrier to run on.

That work now has ordinary threads. Loading the classes first would have cured only this pair of locks. Any burst of virtual threads that is the first to use a class has the same risk, the more so with few cores.
