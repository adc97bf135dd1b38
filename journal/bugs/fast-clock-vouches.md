# A participant's fast clock let its cancelled report vouch for it

**Found by** a model-run test of the operator's tools, as a lead from reading. The real commands then showed it, on a report that a test had dated ahead.

**How it showed.** A participant reported before the governors, with its clock 50 s ahead. `restart plan` took that for its word on its books, and asked for no option. Had the bank cancelled and paid on, the plan could have voided those payments.

**Cause.** A bank with no vote signs nothing but its report, so that must [follow the governors' reports](silent-participant-voided.md). Only the banks' own clocks gave the order.

**The first fix.** A governor notes the reports that are in the shared folder before its own. `plan` and `sign` ask about those, and about one dated over a minute ahead.

**What that left.** A copy that reaches the planner by another way, and whose false date falls between the last governor's report and a minute after the plan. The cure is for the report to name the governors' reports. That takes a new version of the report, which 4.0.0 cannot read, and every participant would need all those files.

**The cure in full.** A report of version 4 has one more field: the hashes of the voters' reports that its bank had when it made it. `Doubt` then counts a bank with no vote only if that
list has every voter's report of the plan, and no date is compared. A voter's report has fresh keys, so nobody can name it before it exists. `EarlierReports` and the check of dates go. Banks
may hold a ceremony with the commands of two releases, and the earlier cannot read that report. So it needs the gate of a new version of the rules.

**Why no cure fits in today's report.** A report that is false only in its date has the same bytes as a true one that was made at that date. So a planner must accept both or ask about both, and
asking about every participant makes `--void-lost-blocks` a habit. A reference to the voters' reports cannot hide in the date either, whose spare bits a lying governor could search.

**Not chosen.** Copying the last governor's date into the report. A lying governor could give the same date in two ceremonies.

**Cost.** A participant whose clock is over a minute ahead must correct it and report again.

**Tests.** `StaleReportsTest`. One case of `RestartSignaturesTest` was expected to fail.

## A second attempt

**The claim that a cure needs a new version of the rules does not stand.** `Doubt` decides only what a command asks its operator, so two releases need not agree on it. And the proof need not be a new field.

| Design | What an earlier release makes of it |
|---|---|
| The participant signs a second small file, which names its own report and the voters' reports by their hashes. `plan` and `sign` count a bank with no vote only if they have that file and it names every voter's report of the plan | It never opens that file, and goes by the dates as before |
| The report carries the hash of the voters' reports as an offer of a node that does not exist | `Report.Signed.verified` already drops such an offer. The proof then travels inside the plan, but it abuses a field |

With either, one upgraded signer that asks is enough to make the doubt known. The cost is the same as that of the full cure: a participant needs the voters' reports before it reports, and one that still uses the earlier
commands is always asked about. The first is what the product has.

## The cure

`restart report` signs a `Hindsight`, which names the bank's own report and the reports in the shared folder by their hashes. `Doubt` counts a bank with no vote only if that names every
voter's report of the plan. No date is compared, and `EarlierReports` is deleted. The word is a file of its own, since 5.0.0 refuses a report or a plan with a field that it does not know.
A file that is missing, damaged or falsely signed leaves its bank in doubt, so the failure is on the safe side.

`StaleReportsTest` now makes the report in a folder that no governor sees, and `RestartSignaturesTest` has no expected failure left.
