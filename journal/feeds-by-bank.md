# Feeds for a thousand banks

A payee's bank learns of a credit from its feed, so in a scheme every bank follows its own. Two costs grew with the number of banks.

## Each read decoded whole blocks

A node read every block since the reader's last page from its log, and walked all its transfers to find one bank's. That is banks
times blocks, on one thread.

| Way | Why not, or why |
|---|---|
| Keep the entries that execution lists for hashing | It copies on the thread that payments wait for, also on members that nobody asks |
| Cache decoded blocks | Each reader still walks every transfer |
| An index by bank on disk | A new stored format, and twice the writes, for pages that are read once, seconds later |
| **Split each certified block once, on the `history` loop, for the banks that have asked in the last 10 s** | Chosen: `RecentFeeds`. It is bounded at 64 MB, and whatever it lacks is served from the log as before |

CPU-seconds of the one standby's threads, with 100 banks that each read once a second, 10,000 transfers/s for 20 s and a warm-up.
The runs were in turn, on a shared machine:

| | `storage` | `history` | `execution` |
|---|---|---|---|
| 3.0.0 | 6.1, 4.3, 6.8 | 3.9, 3.2, 3.9 | 4.1, 3.4, 4.1 |
| By bank | 1.3, 1.2, 1.3 | 0.6, 0.6, 0.7 | 4.1, 4.0, 4.2 |

I had expected the decoding to dominate. Reading and checksumming the records cost more, on the loop that also appends blocks.

## A reader in a loop asks after every entry

The manual tells a reader to call again at once. The 970 small banks of the national load have 32,000 entries a second, and would ask
for nearly each by itself. Every question takes a proof on a standby's execution loop. Worse, a default read first polls **every
member**, so that it never goes back. By arithmetic that is over 10,000 polls a second at each member, even on an idle ledger.

Dropping the poll would break a promise, and a longer wait for news helps only idle banks. So `FeedPace` spaces the calls at the gateway,
with an equal share of a fixed budget and more for each entry received. At 30 banks a reader may still make over 80 calls a second. At 1,000 a
small bank hears of a credit up to 100 ms later, or 400 ms if it brings no floor of its own. Its gain has not been timed by itself.

My first version charged every call. A small bank's pages of history are nearly empty, so a reader that had fallen behind would never have
caught up. Pages that end far below the ledger's height are free.
