# A payer could make two messages for one seal with 2^72 work

**Found by** reading the project's own journal.

**How it showed.** A seal with a name kept 144 bits of its hash. No collision was made.

**Cause.** The name took eight of its 32 bytes.

**Fix.** From version 4, names and a payee's code follow all 208 bits. At first a payer could still write a short seal, or spoil the end of a long one, since everyone compared only what a ref covers. Now [a long ref](ref-of-128-bits.md) covers all 208 bits, on an upgraded ledger too, and `verify` and `verify-message` refuse fewer. They must pass old receipts, and a receipt does not state the version of the rules. But it has every handover, and only a new version ends an epoch with the same members, so they count those. [The design](../copies-by-name.md) has the options and the cost.

**What stays open.** A ledger that skips a version has one such handover too few, and its last could be the switch to version 3. A mark in each receipt would settle it, but every hash in one is recomputed by some verifier of 4.0.0 or by the ordering. That was not tried.

**Test.** `RefsTest`, `SealTest`, `SdkMessagesTest.aSealThatKeepsOnly144BitsPaysNoOfferAndProvesNothing`.
