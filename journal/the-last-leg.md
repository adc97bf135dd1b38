# The last leg of a payment by message

## The problem

A payment has ended once both banks have heard. The payer's gateway has its status from an early certificate, but the payee's learns of the credit from its feed.
[A trace](message-windows.md) put the status 70 to 80 ms after the verdict, and the credit at 120 to 160. Even at 100 payments a second, where nothing queues, [they came at 52 and 102](where-the-time-goes.md).

A page needs a COMMIT certificate, which exists two trips after the early one. So the limit is about 20 ms after the status. The rest had three causes, which reading the code showed:

| Cause | What it adds |
|---|---|
| A standby gets its blocks in rounds, 25 ms apart | Half a round, and its own execution |
| The reader asked a random standby. Only callers' reads started the survey that finds the quickest | A trip, and half a round trip, since one question is open at a time |
| The next question went through a timer, even when it was due, and so left after the page had been written | The write. The simulator does not show it |

The floor's polls, `FeedPace` and the tray were suspects too. The first two are not on this path at all, and the tray gathers for at most 5 ms.

## The options

These are ms from the payer's call to the payee's view, in the simulator with one seed: seven members and three standbys in four sites 10 ms apart, and 1,000 transfers a second among eight banks.
Each row has 4,000 samples. The payer's status has a median of 35.4 and a p99 of 42 in all of them. The probe is in [a patch](the-last-leg-probe.patch).

| Who serves the feed | Median | p90 | p99 | Pages a second, for each bank |
|---|---|---|---|---|
| A random standby, as before | 96.1 | 109.5 | 121.0 | 42 |
| The quickest standby | 91.5 | 105.0 | 115.9 | 42 |
| **The quickest member** | 63.5 | 72.0 | 76.4 | 81 |

I had expected most from the quickest standby. But the simulator's roster names no sites, so there a standby may follow a distant member, and one site has no standby. That row is therefore a little unfair.

On real processes it showed much less, while the gateways still napped between pages. With four members, eight banks and 2,500 payments a second, the median credit came 50 ms after the median status in one run.
Four runs of other builds without this change had 56 to 61.

A member takes its proof when it has executed a final block, and answers when the certificate comes, a trip later. So it paces its readers by itself, and needs no timer.

| Not built | Why |
|---|---|
| Shorter rounds for standbys | Each round costs a standby a root of the state, [which is a third of its CPU](watcher-cost.md), and bare transfers would pay too. A site without a standby would gain little |
| Several questions open at once | With a member in the same site it could gain half a trip, for twice the pages |
| Credits from early certificates | It would gain the remaining 20 ms. But members send OUTCOMEs only to a block's payers, the payee would have to keep them too, and the index of credits would hold heights that no standby can prove yet |

## What it costs, and its bounds

A busy bank reads twice as many pages, and a member that serves a feed splits each block on its `history` loop. So `FeedSource` asks a member only in these cases:

- The gateway is its bank's writer, and the bank has had an entry in the last minute.
- The last page reached the end of the feed, and had at most 32 KiB.
- The ledger has at most 64 banks. [A thousand](feeds-by-bank.md) would ask too often.

A bank that uses no messages follows no feed, so bare transfers are not touched. A member that withholds pages is left after 300 ms, where a standby has 500, since it may be a leader that hangs. `FeedSourceTest` shows both.
While a host is short of CPU, its readers keep to the tick at which its other work gathers.
