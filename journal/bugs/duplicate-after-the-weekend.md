# A flagged duplicate paid again two to five days after the cut-over

**Found by** a model-run test of paying twice, on real processes.

**How it showed.** Friday's payment was repeated on Monday, flagged and redated, with the switch in between.

**Cause.** A flag reached five days back among ids, but one day for the hold.

**Fix.** Both use one number. A flagged transaction is now held for six days after that switch. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `DeciderTest`, and a weakening in `model/identity.py`.
