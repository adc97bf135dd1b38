# A ceremony let a queued payment pass its token's sum for the day

**How it showed.** By reading. A limited token has a sum of 50, and queues 30. A restart ceremony voids the blocks that count it, but the row stays on the
gateways' disks. The token then pays 40, the queue is released, and 70 are paid on that day. The manual only warned of it.

**Cause.** An instant payment is counted and signed within one lineage. A queued one is counted when it is stored, and the row outlives the lineage.

**Cure.** The row names its token, that token's sum and the day of its count. Before the writer offers a row from before the last ceremony, it looks for that
day's mark. If there is none, the payment is admitted again against today's sum, and waits as `above_daily_sum` while it does not fit. Other rows cost nothing more.

| Other way | Why not |
|---|---|
| Admit every held row again, with no look | Payments that were queued over several days and are still counted would all have to fit into one day |
| Use the token's present limits | The token may be gone by then, and its limits count when a payment is queued |

**Test.** `QueueCeremonyTest.aPaymentWhoseCountWasVoidedCountsAgainBeforeItGoes`, and its opposite beside it.
