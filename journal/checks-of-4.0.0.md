# The independent check of 4.0.0

A checker who wrote none of the code recorded what banks send and get over HTTP while real processes fail. The client and the checks were written from the
brief and the manual, and share nothing with the test kit's. The truth is one node's export, replayed from the opening balances and compared with every other node's.

**In 357,751 calls and 606,156 operations, nothing was lost, reordered or paid twice.** One answer contradicts the manual, and service twice took over 10 s to resume.

## The promises

The counts are of comparisons, in the two records of the last run.

| Promise | Compared | Broken |
|---|---|---|
| A certified outcome is on the ledger, at its place and with its fields | 575,660 | 0 |
| It names its certificate, and `await=commit` gets that one | 271,398 | 0 |
| An id or a message pays once by all three routes, and nothing pays unasked | 551,564 | 0 |
| All nodes have one order, which respects arrays and earlier answers | 415,318 | 0 |
| No overdraft, no decline with funds, and a constant supply | 358,386 | 0 |
| An outcome is new once at most, and never for a resend | 105,856 | 0 |
| What was only refused never pays, and `unused` is true | 54,021 | 0 |
| A conflict is true, and no sound request is invalid | 77,130 | 0 |
| No read is below a height that any bank was told, or with `own_floor` below its floor | 15,127 | 0 |
| A balance or a 404 is true at its height | 5,118 | 0 |
| A page of the feed, or a report, is whole | 4,409 | 0 |
| An entry has one time in feeds, reports and receipts, which never goes back | 601,523 | 0 |
| Receipts match the ledger and have a quorum. A sample of all kinds of proof passes `verify`, and false copies fail | 1,337 | 0 |
| `ACSC` and `RJCT` are true and final | 27,451 | 0 |
| A pacs.028 is answered truly | 1,211 | 0 |
| The payee hears the ledger's outcome, and is credited under one ref | 29,496 | 0 |
| An offer is paid only if accepted, and rejected in the payee's name only by it or for lateness | 1,901 | 0 |
| Returns pay once, reverse their payment and stay within it | 4,712 | 0 |
| Returns, recalls and pacs.009 reach the inbox | 1,021 | 0 |
| A `COVE` announcement is `AG03` under its own id, and leaves the UETR to its cover | 948 | **326** |
| With no quorum nothing is certified; new writes are refused within 5 s | 27,070; 10,855 | 0 |
| Every bank is served within 10 s | 19 | **1** |
| A liar is proved within 30 s and replaced, and nobody else is accused | 4 | 0 |

## What was run

| Ledger | Faults, in order |
|---|---|
| **New:** 70 banks of which 14 govern, 7 members, 4 standbys, 2 watchers, and 4 gateway processes with about 35 banks each | Each gateway process is killed. The leader's site freezes, with a gateway process. The leader equivocates while a member conceals and a watcher forges. Three members stop, and one returns. The leader and a gateway process are wiped. Another's indexes of ids, credits and days get flipped bits, cut files and records of the recycled type. Everything is killed. Each gateway process freezes |
| **Upgraded:** 8 banks, 4 members, a standby, a watcher and 2 gateway processes, founded by 3.0.0 | Five processes are replaced. The leader and each gateway are killed, the gateways freeze, and the quorum is lost. A node and a gateway go back. The rest are replaced, and the rules switch. Gateways are killed and wiped. Everything is killed |

Each call goes to either gateway. Some go twice at once, some are hung up on, and old ones come again with the same or other content. Standbys practise at each start.
In the longest record, kills caught 21 to 89 offers at each of four steps, on each side.

| Build | Ledger | Calls | Operations | ISO payments | Load average on 32 cores | Longest wait for service | Liar proved; then replaced |
|---|---|---|---|---|---|---|---|
| 17b957e1 | New | 186,622 | 255,598 | 8,178 | 128 to 362 | **18.1 s**, dark site | 7.2 s; 8.6 s |
| 17b957e1 | Upgraded | 33,768 | 77,917 | 2,372 | 59 to 107 | 4.5 s, blackout | |
| caeb1244 | Upgraded | 32,547 | 83,960 | 2,449 | 68 to 266 | 2.1 s, blackout | |
| caeb1244 | New | 71,215 | 100,433 | 3,189 | 50 to 115 | **14.1 s**, blackout | 1.8 s; 0.4 s |
| caeb1244 | Upgraded | 33,599 | 88,248 | 2,598 | 81 to 119 | 2.1 s, blackout | |

All but the first used the serial collector, to save memory. One more run was stopped for its memory and not checked. Another never began, since one node gave no export just after a slow start; the cause was not found.

## Findings

1. **An announcement that follows its cover is `RJCT AM05` under the UETR,** or `DS02` if that was cancelled. The manual promises `AG03` under an id of its own. That was 370 of 653 racing pairs in the first record. No money moves wrongly. It is fixed: another use of its identifiers no longer counts against an announcement.
2. **After a blackout the last of 70 banks waited 14.1 s,** and the first 3.8 s, from when a quorum and all gateways listened. That fits the known issue of machines short of CPU. Every other wait of that run was under 1 s.
3. A payee's gateway itself signs `TM01` for an offer that reaches it late, and the payer hears `rejected_by_payee`. The manual did not list that code.

## The checker's own mistakes

| It held | Why that was wrong | Now |
|---|---|---|
| That the load shows when service resumes | The load picks a gateway by lot, and one bank drew the dead one nine times running. The first two records' waits include that, the 18.1 s too | Each bank also probes both gateways. The limit is still 10 s |
| That a payee never hears `RJCT` of a paid id | An offer of another amount under that id is rightly `id_reused` | The amount must differ |
| That only a payee's system rejects | Finding 3 | `TM01` must come after the deadline |
| That a conflict always says where its id applied | 3.0.0 does not, nor a new spare whose writer is 3.0.0 | It may be missing while a gateway of that bank is old, and never false |

Each record is also doctored with 30 lies, such as a lost transfer, a third part returned or a false 404. The checker must name the promise and the subject of each, and in the last run it did.

## Not covered

The load was a few hundred transfers a second, on one machine. Processes were killed or frozen, so no unsynced write was lost and no network was cut in part.
There were no holds, funding, closed days, key changes, directory rows or restart ceremonies. Signatures were checked by the product's own `verify`.
