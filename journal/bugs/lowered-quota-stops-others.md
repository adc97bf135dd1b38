# Lowering one bank's quota stopped all others from opening accounts

**Found by** a model-run test of disks and the ledger's rules, on real processes.

**How it showed.** A bank had used 4,000 accounts and holds when its quotas went to 0. Every other bank then got `quota_exceeded`.

**Cause.** Besides each bank's quota, the rules compared all banks' use with the sum of the present quotas.

**Fix.** From version 4 of the rules a bank is held to its own quota, and the whole only to what a snapshot can hold. The bound from which
a node's heap is sized counts each bank as the greater of its quota and its use. It needs the switch.

**Not chosen.** Refusing a quota below the use would take away the way to stop a bank that is filling its quota.

**Cost.** The bound takes one pass over the banks for each block, which was not timed.

**Test.** `FourthVersionTest.aBankAboveItsLoweredQuotaTakesNothingFromTheOthers`, which failed without the fix.
