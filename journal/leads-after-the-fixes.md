# Leads that the tests of the fixes left

Independent tests covered payments by message, the core with limited tokens, and the operator's tools, first before the fixes and then on them. Their finds each have a page among the [bugs](bugs/README.md). These leads were not followed to an end.

| Lead | Basis |
|---|---|
| A wiped standby was given a seat, and was still behind 70 s after its restart | Seen once on starved cores. Eight repeats took 8 to 31 s |
| A `conflict` stays counted against a token's sum until midnight | Seen |
| After a new payment key, two gateways may count one payment twice against a sum | Read |
| A queued offer that is accepted and short of funds holds another bank's rival back, perhaps for ten minutes | Seen once |
| A few dozen offers that a payee holds with no verdict may slow a payroll to it to one payment a second | Read |
| A payment that is on offer at the switch and is resent just after it can hear `queued`, and still end by its first offer's limit | Read |
| A rejection for an unknown debtor cannot take the name that has the debtor's account, so a copy with another kind of agent may pay | Read |
| `cancel` of a return's `StsId` that an earlier release gave still says `cancelled`, and a pacs.028 can repeat such a release's `RJCT AM05` for a return | Read |
| A lying leader can put two swaps in one act that together crowd a site | Read |
| A restore does not check the free space, and `/health` does not fail while the inbox is not ready | Read |

**Not tried on the fixed code:** backups in a bucket, by hand or on a full disk, other than by their own scripts and tests. Nor were the drill `message-record`, whose checker has changed, and the twins' verdicts in a model.

A cure for the writes that a waking gateway takes in an outage was built, and taken out because the seeds had not finished with it. Reverting 444311c1 brings it back.
