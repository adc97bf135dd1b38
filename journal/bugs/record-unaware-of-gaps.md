# A gateway's record took itself for whole when it was not

**Found by** reading, and then shown on real processes.

| How it showed | Cause | Cure |
|---|---|---|
| A gateway that was cut off from the members found no row for a paid payment, and said `complete` | It compared its record only with its own height | `complete` needs a quorum, and all that the twin and the backup store had at the start |
| The cursor at one gateway never gave a rejection of `/v1/pacs.008` at the other. Nor did any cursor give one of `submit` | The other's record had not begun, and `submit` noted nothing | The first such call begins the record and a life of the exchange |
| A search said `complete` while a twin was down, or had answered a moment before | Silence counted as having no twin, and a twin told only of what it had synced | Each search calls the roll |
| A cursor passed over a rejection that stayed on one disk for over 32 runs. With a new host name at each start, it told 89 of 200 rejections, 1,399 times in all | It took the gap between two runs of one place for empty, and could close none between two places | It folds old runs into a hash |

## When a record begins

| Way | Why not, or what was chosen |
|---|---|
| A gateway whose record is read knocks at its twin | It was tried, and the test still failed. It also leaves the time before the knock, and under version 4 no knock reaches a spare |
| Only a rejection begins it | A search by `EndToEndId` would still miss what was paid before, and a real bank has a rejection on its first day |
| Note facts, and join them only once somebody reads | The logs are trimmed, backed up and shared only during a life |
| **Any call to `/v1/pacs.008` begins it** | Nothing has to be known of a twin. The price is that such a bank now has a store, its credits and a row for each payment, like any that uses messages |

## Which twins to expect

| Way | Why not, or what was chosen |
|---|---|
| By host and folder | A lone gateway in a container would miss its former self for 14 days after each start |
| By a name in the store or the folder | Backups and copies bring it to the twin |
| A twin that stops says that it has given all | It may start again while this one is down |
| **By their number** | The lives that answer one roll call are different gateways. The number is a row of the mirror, so backups have it and it runs out with the rows that it guards |

The roll call is one letter each way and no sync, since its answer is no receipt. Waiting for the next heads instead would have needed no new word, but adds up to 500 ms to a search and misses the last 220 ms of rows.
A spare that has such a row now runs its messages for good, or else it would fall asleep and be missed.

A gateway that has never met its twin and has no backup cannot know of it. A new gateway fills the place of a lost one, whose last rows no wait could bring.

## The cursor

| Way | Why not, or what was chosen |
|---|---|
| Refuse a cursor with too many runs | A new one would reach the same limit, so the bank would be stuck for 14 days |
| Forget the oldest run | It is told again and drives out the next, without end |
| A gateway that gets a late rejection numbers it anew | The cursor may never come back to that gateway |
| **A hash of each old process's last number** | A gateway that has other numbers tells them all again. So a mistake can only repeat |

**Tests.** `RecordAtTwinsTest`, `RecordApiTest.aRejectionOfTheCommandSubmitIsTold`, `MirrorTest` and `PaymentRecordTest.aRejectionThatStayedOnOneDiskThroughManyRunsIsStillTold`.
