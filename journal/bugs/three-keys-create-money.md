# Payment keys could create money on a ledger of release 1.0.0

**Found by** reading the changelog against the promises.

**How it showed.** Until its banks switched the rules, any three of thirty could approve an issue, with the keys that their gateways hold.

**Cause.** Version 1 asks for `funding_approvals` banks, which 1.0.0 set to three, and for no treasury key. Only more than two thirds of the banks could change that.

**Fix.** As soon as they run this release, the members make an act of their own, the safeguard. From the next block funding and the close of the day follow
version 2: over a third of the banks in good standing, by treasury keys. Unused approvals stop counting, and banks may add treasury keys with no vote. The
act [counts in no block of an earlier release](new-act-in-an-old-block.md), so old blocks replay alike.

**A first attempt** only raised `funding_approvals` to over a third of the banks, to spare them the treasury keys. Eleven payment keys still created money.

**Test.** `FundingTest.aLedgerThatTheFirstReleaseFoundedIsAsSafeBeforeItsSwitch`, which was expected to fail before, and `SafeguardTest`. `CompatibilityTest`
makes the keys and issues money on real processes, from the data of 1.0.0.

**Cost.** After the upgrade no money enters or leaves until over a third of the banks have made treasury keys, and a program that approves must sign.
Payments go on meanwhile.

**What is left.** The old rule holds until the act is ordered, which a lying leader can put off for its turn. No rule can end it sooner without an act, since a
block without acts does not say which release certified it. Version 1 also bounds no state until the switch.

**Not chosen.** A whole switch that makes itself would shorten open holds, which are promises to the banks' customers, and ask for larger heaps.
