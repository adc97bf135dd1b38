# The allowance of epochs kept an honest member from voting for hours

**Found by** a model-run review of the known limits.

**How it showed.** With no standby ready, a member that lost its disk a 13th time got no key for up to 12 hours. It counted as down, so
f more faults stopped the ledger, and one more lost disk among f such members took a ceremony. A dead member also kept its seat if the only
ready standby's bank had used up its epochs.

**Cause.** The bound on epochs relied on a standby taking over. Execution cannot know whether one is ready, and so refused in either case.

**Fix.** The members know. If a seat has had no vote and no swap for 3 s after their complaint, they sign a plea for each bank that lacks only
an epoch, and f+1 pleas give it one. They do not wait until the quorum is bare, since by then none may be left to order the key. They go by the
missing swap and not by what standbys say, since a liar can say that it is ready and then spoil the swap.

A liar that pretends to lose its disk looks the same, so with no honest standby it gets reprieves too. Members wait one more second for each
epoch of a bank's debt. By arithmetic, n reprieves then take n²/2 seconds: about 400 in a day and 7,500 in a year, and at a debt of 21,600 the
wait equals the refill of six hours. With an honest standby ready the old bound holds unchanged.

**Cost.** A new act and a new message. A key beyond the allowance takes about 25 s, since the members first find its node absent.

**Tests.** `NeededEpochsTest`, whose first case failed before, and `BoundsTest`. On four real processes, with ledger time standing still,
one member was wiped 14 times in a row. Its 13th and 14th keys took 26 and 28 s.
