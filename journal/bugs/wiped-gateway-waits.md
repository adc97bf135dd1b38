# A wiped gateway with no backup and no twin cannot pay until it has rebuilt

**Found by** a model-run check of the promises.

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

**Slow nodes.** With nodes that read 100 KB a second, no page came in two minutes. We blamed the gateway, which drops a page that outlasts its patience. The cause was in the nodes. Each tick queued a step of the scan for damage on the storage loop, however long the last had taken, so that queue grew without end and a search waited 40 s in it. The scan now rests nine times as long as a step took.

Three other cures failed, alone and together, and were not needed afterwards: keeping the question open, ending a search by time, and keeping a fetched frame for the next page.

**Cost.** On a disk that reads under 10 MB a second, damage is found later.

**Test.** `LimitsOfOneBankTest.itDoesSoHoweverSlowlyTheNodesRead`, which was expected to fail.
