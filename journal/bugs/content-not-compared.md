# `ACSC` for an invoice that JSON had paid under the same id

**Found by** reading the manual against its promises.

**How it showed.** A pacs.008 under an id that JSON had paid, with the same accounts and amount, was `ACSC` and moved
nothing.

**Cause.** A transfer with no reference was taken for one of release 1.0.0, which sealed nothing.

**Fix.** It is [not settled](settled-message-rejected-after-upgrade.md) unless its block has a header of version 1, which only 1.0.0 made. A new question
has a node prove the header. A ledger that began on version 2 never asks.

**Test.** `UnsealedTransfersTest`, and two tests of `IsoApiTest` that had expected `ACSC`.

**Cost.** One more read for each block of 1.0.0 that a resend meets. For what 1.0.0 paid, nothing was stored to compare,
so no design can do better.

**Not chosen.** Going by the genesis alone leaves the bug on every upgraded ledger.
