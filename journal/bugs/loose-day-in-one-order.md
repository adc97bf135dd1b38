# A redated duplicate that overtook its original paid beside it

**Found by** a model-run test of the rule for copies, before its release.

**How it showed.** So did an undated original and its copy with the next day as its date.

**Cause.** Only the one that came second looked at other days.

**Fix.** A flagged or undated payment leaves a mark, which the others look for. A seal has room for six names, so one whose agent has three identifiers may lack it. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `ResendsApiTest`.
