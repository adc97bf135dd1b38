# The mirror between a bank's gateways

## The problem

[The queue](queue.md) must keep a payment on two disks before it says `queued`, and either gateway must be able to send it. The record of payments
needs each message's text at both gateways, at up to 30,000 rows a second and for days. Returns had a second disk already, but by a letter and a
machine in memory for each message, which suits neither.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| What twins compare after a start | The keys of all open rows, as the queue's design first said. Or one position for each log | Positions. A week of texts has billions of keys, and "open" means nothing for a text |
| What a log is | One for each gateway. Or one for each opening of its store | The second. A gateway with an old disk would otherwise give old numbers to new rows. It fetches its own earlier logs like any others |
| Where the key is | In the mirror. Or in each user's own view | The user's. Both had an index anyway, and a second one would be a random write for each row |
| How rows go | Row by row. Or a log for each last day | By the log, which is one deletion of a range. It also leaves no gaps, so a gap always means damage |
| Compression | By RocksDB, and again for the line. Or once, as rows are put | Once, in chunks of up to 64 KiB. A member relays only 4 MiB a second for one pair of banks, and a bank's tables shared a write buffer of 16 MiB. Small chunks are [now stored plain](plain-chunks.md) |
| Finding a twin | A new letter. The version of the rules. Or a letter that 5.0.0 already ignores | The third: a `Copied` for a message that cannot exist. The record needs the mirror under version 4 too, and 5.0.0 would log a new letter as unreadable |
| The backup store as a second disk | The series for returns. Or objects of its own | Its own. That series is written whole each time, so a long queue would delay every return. What counts as another disk is still decided in one place |
| Its thread | The store's. Or its own | Its own. The store's answers each offer's look-up, and would have waited for a payroll |

None of the other ways was built.

## The rules

1. Only one life of one gateway adds to a log, in chunks that are numbered from 1.
2. A gateway's *position* in a log is the chunk through which it has all. That is kept in a view, in one write with what its follower made of those rows.
   So whatever loses rows loses the position too, and it is then found again by reading up to the first gap.
3. Twice a second, and after each sync, a gateway tells its twins its position and its last chunk in each log. That is both the news and the receipt.
4. A twin asks for what lies beyond its own position. What it was given counts only for that life of the other, so a gap is asked for again after any start.
5. A row is on two disks once it is synced here, and either a twin on another disk has a position beyond it or the backup store has it.
   The backup store is used at once if no such twin is known, and otherwise after half a second.
6. A gateway is *whole* once it has taken in the backup store's objects and all that its twins had when they met. With no answer from any twin for 4 s it counts as whole too, so this is only ever shown, and decides nothing.
7. A search also [calls the roll](bugs/record-unaware-of-gaps.md#which-twins-to-expect), and is complete only if as many twins answer as the bank has lately had.

Under version 5 a gateway that has rows also knocks at its own bank, which wakes a spare that nobody has polled. The first try assumed that a knock reaches every gateway. It reached only the writer, so
members now pass a bank's own knock to all its others.

## What is left

- A row that was copied to a twin is not put in the backup store when that twin later dies. The store's own backup has it within a minute.
- A backup of the store from a twin brings that twin's logs along, which is harmless, since a log is the same everywhere.
- The queue's model has one position for each twin. Positions for each log refine it, and `MirrorTest` checks them against old, new and damaged disks.
