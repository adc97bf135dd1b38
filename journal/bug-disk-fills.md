# One bank can add 200 GB a day to every node's disk

**Found by** reading the manual's own limits. Nothing was changed, and this is the argument.

No default can keep a finite disk from filling. Each of the three ways breaks something that matters more.

| Default | Why not |
|---|---|
| A lower `bank_bytes_per_day` | The ledger must sustain 20,000 transfers a second, which is about 90 GB a day, and bursts of 60,000. Any one bank may be the sender, and its own transfers between its own accounts look like any others. A bound below that refuses honest load, and any bound above zero only moves the day |
| Nodes drop old blocks | Receipts, feeds and a gateway's rebuild need them. They may go only once others have promised to keep them, which is `prune`, and the archives' disks or stores then grow in the same way |
| An object store | It is outside the node, and no default can name one |

What is left is to fail safely and with notice, and that holds. A node stops before its disk is full, loses nothing, and goes on when it has room. `seconds_left` and its alert follow the
last day's growth. The consortium can lower the bound or suspend the bank. With an object store, or with five archives, a member's disk stays flat.

The one thing that a design could narrow is the burst: a bank may spend a day's bytes at once, so the notice can be as short as that takes. A disk with less than 200 GB free can be filled within it.

**An independent check** found that this shows only that an endless history needs endless room. A smaller burst, a bound across all banks, or throttling when a quorum's disks run low would each do better. So it is open.
