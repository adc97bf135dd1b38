# An upgraded index lacked the names of rejections

Found by an independent test of the upgrade, after [the cure for copies](../one-fate.md).

**How it showed.** The ledger declined a payment, and its bank refunded it. The gateway was upgraded. A late copy with no UETR then paid.

**Cause.** The names of a declined transfer are in its seal, and those of this release's rejections are in their cancels. An earlier release indexes neither, and the upgrade kept its index.

**Cure.** Each write to the index adds a third copy of the summary, `summary-named`. An earlier release leaves it behind, so it also shows a gateway that went back for a while, and a backup of either kind.
While it differs, `EndedNames` reads the chain up to where this process began, with one page under way at a time, and adds only those names.

| Option | Why not |
|---|---|
| Drop the index and build it again | A large bank could not pay for minutes, and never again where blocks are pruned |
| Hold every payment that might be a copy until the reading is done | Any payment with a `TxId` might be one, so that is the same stop |
| Store how far it has read | It is another form to keep right across an earlier release's writes, and saves only a second reading after a restart |

**Cost.** Each upgraded gateway fetches its bank's chain once more. That was not timed on a long chain.

**Left over.** A copy can pay until the reading is done, or for good if no node has the first blocks. And no reading helps where an earlier release's gateway made the rejection: its cancel has a short seal,
whose hash covers the UETR, so nothing on the ledger leads from a copy without one to that cancel. The marked test of `CopiesTest` is of that kind, and still fails.

**Tests.** `CopiesTest.norDoesTheCopyOfARejectionThatAnEarlierReleaseIndexed` and `EndedNamesTest`. On real processes, a gateway of the preview paid such a copy, and held it once it was upgraded.
