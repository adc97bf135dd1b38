# A wiped gateway with no backup and no twin cannot pay until it has rebuilt

**Found by** a model-run check of the promises. It is open.

**How it showed.** With 1.3 million ids such a gateway took 48 s to serve. The time grows with the bank's history.

**Cause.** The ledger applies whatever the bank signs. Only the gateway keeps an id from being paid twice, so it must know that an id is new before it signs.

**What is cured.** A gateway backs itself up every minute by default, and restores itself. The default store outlives a wiped folder, but not a lost disk. A spare has an index of its own. While it rebuilds, a gateway answers the ids that it has indexed so far.

**Why the rest stays.** Callers choose their ids freely, and a resend may be of any age, so any id may be anywhere in the bank's chain. The certified state commits to that chain only by a hash of hashes.
A gateway that has skipped one batch has seen the same bytes whether or not that batch holds the id, so if it signs, it pays some resend twice. Hence somebody whom it can believe must have read every batch.
With no backup and no twin, nobody has, and the first to do so needs time in proportion to the history.

Ids with a time in them would bound the search, but callers hold ids that have none. That leaves only having somebody else keep an index beforehand, which is a backup by another name:

| Who | Why not |
|---|---|
| The ledger, in its state | Every member and watcher would look up and keep each id for ever: 630 billion a year at 20,000 a second, or 26 TB at the index's 41 bytes an id. [exactly-once](../exactly-once.md) chose against it |
| f+1 other banks' nodes, on their word | The same index, at 2f+1 banks |
| The bank's own node | That is `backup_store` on the node's disk or store, which exists |

**Slow nodes: an attempt that failed.** A gateway drops a page that takes longer than its patience, which doubles from 5 s. Keeping the question open while the nodes showed heads brought the first page after 43 s in `LimitsOfOneBankTest`, but no second one in two minutes more. Each silence had sent the question to another node, so all four were still reading the first page, most of them twice. A cure needs a node that knows when a search is no longer wanted, or says that it is at work. The change was dropped.

**Test.** `LimitsOfOneBankTest`, whose case with the slowest nodes is marked `@KnownBug`.
