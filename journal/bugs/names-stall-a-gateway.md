# Looking up names stalled a gateway that was short of cores

**Found by** a model-run test of the rule for copies, before its release.

**How it showed.** 30 banks each posted 10,000 undated transactions to one process on four cores. 9 to 13 of 60 calls got 500.

**Cause.** Each transaction had about 50 names to look for. The bank's loop looked each up twice, and in a tree of the open ones.

**Fix.** The open names are a hash table. From version 4, a new transaction's names are looked up once, as it is signed. Before the switch it is still twice, which was not measured.

**Test.** None in the suite, since it depends on speed. In one run of the case on four cores of its own, no call got 500.
