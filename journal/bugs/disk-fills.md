# One bank could add 200 GB to every node's disk at once

**Found by** reading the manual's own limits. It was first argued to have no cure, and an independent check found that the argument showed only that an endless history needs endless room.

**Cause.** A bank's share of the log was a bucket that held a whole day. So a disk with less than 200 GB free could be filled as fast as the ledger runs, before any alert on its growth could be heeded.

**Fix.** The bucket holds an eighth of a day, 25 GB by default, and fills at the same rate (`LogShares.burstBytes`). Execution only counts the bytes, so no old block replays differently.
It is no smaller because a bank is protected from a censor only while it has 8.6 GB left.

**Test.** `LogShareTest.aBankCannotAddMostOfADaysShareOfTheLogAtOnce`. The other tests of the share set a day's share eight times as large, and assert the same bytes as before.

**Cost.** A bank that alone sends more than its even rate is held after 25 GB more, and not after 200.

**Left.** After the burst a bank still adds 2.3 MB a second, and every bank may do the same. No default can keep a finite disk from filling at that pace:

| Default | Why not |
|---|---|
| A lower `bank_bytes_per_day` | The ledger must sustain 20,000 transfers a second, which is about 90 GB a day, and bursts of 60,000. Any one bank may be the sender, and its own transfers between its own accounts look like any others |
| Nodes drop old blocks | Receipts, feeds and a gateway's rebuild need them. They may go only once others have promised to keep them, which is `prune`, and the archives' disks or stores then grow in the same way |
| An object store | It is outside the node, and no default can name one |

## The second fix: a share of what is left

So a bank within its share could still fill small disks, and stop the ledger.

**Fix.** Under version 4 of the rules, a member whose disk runs short says how much is left (`Rooms`). Each goes by the room that a quorum of those it hears
still has, so f liars can at most make all go by the smallest honest disk. It lets in a bank's batches only while that bank has added less in about the last day than this (`LogRoom`). One bank thus gets half
of the room, and afterwards about what is left in each day.

| Not chosen | Why |
|---|---|
| The leader holds the bank back | Voters would have to excuse exactly what it holds, or take it for a censor. A voter claims only what is in its own pool, so closing the pool's door needs no agreement |
| Each member goes by its own disk | One member with a large disk would relay everything |
| The ledger's own count of a bank's bytes | It drains at 2.3 MB a second, so a bank at that pace has none. It only starts the count after a restart |
| One bucket for all banks | It knows nothing of the disks |

Counts differ a little among members, so a relayed batch has twice the bound, and a block is padding only at four times. A member says nothing while more is
free than its blocks take, or a large bank would be held for the small disks of nodes that prune.

**Tests.** `LogShareTest.aBankWithinItsShareCannotFillTheMembersDisks` and those after it, and `LogRoomTest`.

**Cost.** An honest bank is held too, once less is free than it adds in a day. Its gateway says `chain_stuck`, and the members' logs give the cause.

The simulator's table of costs moved with 30 banks: from 246 blocks a second to 228 with seven members, and from 210 to 234 with thirteen. No room is short there, so
nothing is sent or held. We take it for chance, drawn anew by the one more timer, but did not isolate that.

**A model-run test of this fix,** on real processes, found two more cases.

- With 90 MB left, members stopped before the bank was held, since the signing record filled a spare file of 64 MiB at once. No spare is now made unless sixteen
  times its size is free (`noSpareFileIsMadeOnADiskThatIsShort`). The real run was not repeated.
- The counts were in memory, so after members restarted, a held bank got half of the rest again. Each core and standby node now stores them (`StoredCounts`)
  whenever 64 MiB, or a 64th of the room, has been added, which is the most that a restart forgives. A place in the state would have changed every proof of a bank.
  A wiped member starts from nothing, and can do no more for the bank than a liar. `aBankStaysHeldForTheDisksWhenTheMembersRestart` failed before.

**Why a node with a smaller disk still stops.** It has three courses once that is full, and the first two are worse:

| Course | What follows |
|---|---|
| The others hold banks for its sake | Nobody can check its word, so one liar would hold every bank |
| It drops blocks unasked | It has pledged them, and others prune on that pledge. With `prune` or an object store it does just that, safely |
| It stops | It is one crashed node. Nothing is lost, and a standby takes its seat |

So no bank can stop the ledger, which is the promise. No design keeps an endless history on a finite disk.
