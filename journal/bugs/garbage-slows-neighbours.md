# One bank's invalid arrays or waiting headers could triple another's p99

**Found by** the drill `greedy-clients`. [Its log](../beside-a-flood.md#each-drill-alone) pointed at the collector.

| Case | Cause | Fix |
|---|---|---|
| `waiting-headers` | Each waiting request kept its 90 headers, which the collector copied | It keeps the three that handlers read |
| `many-elements` | Probably 20,000 equal explanations, and an answer of megabytes in one piece | Equal ones are kept once, and an answer with over 2,000 is streamed |

The builds took turns on eight cores of their own, on a machine whose other cores were overloaded. The drill allows twice the calm p99.

| p99 in ms, calm and then loaded | Before | After |
|---|---|---|
| `waiting-headers` | 21 to 40, **18 to 40** | 39 to 50, 14 to 22, 16 to 24 |
| `many-elements` | **14 to 213,** 18 to 22 | 14 to 17, 20 to 20, 18 to 24 |

The 213 ms may have been the machine's doing, so the gain for arrays is not established.

**Tests.** `HeldByRequestsTest.andKeepsOnlyThoseThatAHandlerReads` and `OrdersTest.elementsWithTheSameFaultKeepOneExplanation`.
