# A business day that closes by itself

A day ended when over a third of the banks happened to vote, and had only a number. Banks need a cut-off and a date that all of them agree on.

| Option | Why not |
|---|---|
| Each gateway votes at a time in its own settings | Needs no new rule. But the close waits for a third of the banks' gateways, settings can differ, and nothing certifies a date |
| Members read a zone's name in their own time zone data | Two JDKs that differ about a summer time would close at different blocks, and their states would part |
| A date in the state's summary, and in the feed's end of day | Changes two proven layouts, and both verifiers |
| **An act that carries the zone's offsets, and a calendar in the roster** | Chosen |

Fifty years of a zone with summer time are 1.6 KB, and only a roster with a schedule has them. A list was preferred to recurring rules since it
needs no interpretation, and also fits a zone that follows Ramadan. The arithmetic is compared with the JDK's in every zone.

Each date has exactly one day, so a date is a sum, and the roster does not change at a close. Otherwise every gateway would fetch it each evening.
The price is that a vote cannot close a scheduled day early. A bank's old timer that voted just after each close would have
put all dates one ahead for good, so such a vote is declined.

Acts are judged before a block's operations, when the open day is not yet known: votes in the same block may close it. So the act only
notes the time, and the day is dated once the block has run.

The block that closes a day belongs to it, as with votes, though its time is just past the close. Days are ranges of heights in every feed and index.
There are no holidays, since an instant payment system settles on every date.
