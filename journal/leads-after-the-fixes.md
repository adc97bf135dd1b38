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

## What the fixes still owe

| Debt | Which |
|---|---|
| A test that was seen to fail | The new tests of copies and of returns, but for one. Also those of repeated outages, of one disk that counted as two, and of backups under a new key, a hung call and wrong clocks. The sync before an offer is handed out has no test of its own |
| A test that is expected to fail | The row that a long wait loses, the lost offer that is held behind its neighbour, the member of the preview that counts as down, the parties in a damaged block, the inbox after a ceremony, and the forgotten revoked keys |
| A cure, and a row among the known issues | A gateway with a slow clock pays a stale message. A respelled resend of a rejection gets `AM05`. A TypeScript client reads nothing below a voided height until it restarts |
| A second reader | The four checkers that were tightened after [the first reading](changed-checks.md), the drill `upgrade` on sixteen cores and its leaving out of unasked credits, and the drills' changes that came with version 5 |
| An independent test on real processes | The fixes of seats and evidence, the fetching of a lost text from its payer, and the hold of a flagged copy with a new UETR |
| A deletion | The payer's state `Doubting`, which the courier's one rule should have made needless |

The first whole run of CI on the fixes failed for four causes, all mended since. `backup.txt` was not listed among the new forms, and an archive of the preview was missing. A new test took `queued` for a final answer, and two stages installed the same packages at once.

## Leads that the test of the faster gateways left

An independent record had 479,372 payments in eight runs, of which most were offered by two to four banks at once, under about 125 faults. Three runs crossed the upgrade from the preview and the switch of the rules.
The ledger declined 33,209 transfers as `already_credited`. There was no second credit, no false final answer and no untold credit. It found [one false report](bugs/unfinished-table-cries-loss.md), whose cure no independent test has tried.

| Lead | Basis |
|---|---|
| After an overload, [22 payees had not heard of a rejection](limits-of-messages.md) within 20 s | Seen once |
| A kill just after a compaction may make `Salvage` copy obsolete files back, and so revive deleted rows | Read |
| While HTTP threads rest, a streamed answer can wait up to 6 ms for each chunk | Read |
| A store that `7063c0e9` wrote has the record's texts in an earlier form, which is not read rightly. No release wrote that form | Read |

**Not tried:** resting threads on an unchanged build other than by `bench`, unknown rules on real processes, lying members against the shared certificates, a suspension on shared connections, the cursor and stored texts after a merge of small files or a restore, and the flags of lost offers.
The two new rows about look-alike payments and a payee's old row among the known issues have no marked test yet.
`ReplyConnectionsTest` was never run with its fix taken out, and the swamped gateway that [looked its credits up again](bugs/page-of-credits-looked-up-again.md) was not run again by itself.
The changes for spares and idle banks were not timed one by one, and neither was what nine compiler threads cost a restart after a blackout.
