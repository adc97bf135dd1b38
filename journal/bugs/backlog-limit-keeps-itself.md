# A gateway's backlog limit kept itself in force

**Found by** following a lead of a model-run test of the core. After an overload, about 9,000 transfers a second were certified for 35 s where 20,000 were offered. That run was not traced or repeated.

**How it showed,** in the simulator, with one bank that offers 3,000 a second. Its batches were delayed by 1.3 s for six seconds, and then by less.

| The delay afterwards | Certified a second, before the fix |
|---|---|
| None | 3,000 from the second second on |
| 600 ms | 3,000 after 5 s |
| 750 ms | 3,000 after 13 s |
| 850 ms | 1,500 to the end. With that delay and no overload before it, 3,000 |
| 1.3 s | 900 or so |

**Cause.** The backlog may be what the last second certified, so it grows by a second divided by the time that a certificate takes. Near a second that is no growth, and each refusal renews the limit. The window has the same rule.

**Fix.** While the last batch was certified within a second of its first transfer, both may be a quarter more.

**Left as it is.** While certificates take over a second, a bank is held to about 64 KiB for each, whatever the ledger could carry. That is the sign of an overload, and a gateway cannot tell a slow ledger from a full one.
It ends with its cause, as the first row shows, and it would explain the lead: about 1,000 a second for each bank.

**Cost.** A backlog in an overload can be 1.25 s of work. 44 seeds of the overload plot passed with it, those that had failed before among them.

**Test.** `GatewayBacklogTest.aBankThatIsCertifiedInJustUnderASecondGetsItsRateBackAfterAnOverload`.
