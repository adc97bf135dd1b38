# The final record

Someone who wrote none of the code listed what the brief and the manual promise, recorded five banks' calls on real processes under faults,
and held the record against each promise and against the nodes' exports. No money was lost or paid twice, and no final status was contradicted by the
ledger. Three answers were wrong or misleading. They are [below](#what-was-found), and all are still open.

## The runs

Each had 4 members, 3 standbys, a watcher and two gateway processes, which were each other's twins for all banks. Four banks sent and received,
and a fifth paid with a limited token. They sent instant messages, resends, copies with another id, corrections, plain transfers, queued bulks
with cancels, returns, recalls, requests for a status, searches and reads. Each receiver kept three polls open at each gateway, and lost 4% of its
pages without acknowledging them. Each bank followed three cursors: one at each gateway, and one that hopped between them.

| Phase | Offered a second | Faults |
|---|---|---|
| Busy | 1,360 | The leader is killed, equivocates and is paused. A standby is killed. The writer is killed, paused for 4 s and wiped. Half the members are paused for 5 s |
| Overload | 3,600, with each gateway on one core | The leader is killed. A gateway is paused, and one is killed |

| Run | Build | Orders | Answers | Paid | 429s to messages | Seconds with over 1,000 calls at a process | Thread dumps on the beat |
|---|---|---|---|---|---|---|---|
| 1, on a starved machine | a4ca0242 | 78,054 | 620,352 | 14,099 | 364,794 | 129 | 7 |
| 2 | a086845e | 129,103 | 238,365 | 68,414 | 116,641 | 93 | 6 |
| 3 | 83c65753 | 128,260 | 204,156 | 90,424 | 57,923 | 92 | 10 |
| 4 | 83c65753 | 116,256 | 196,835 | 78,583 | 58,174 | 79 | 9 |

The machine was shared, so the runs judge answers and not rates. The liar was proved within 5 s and replaced in each run. After the quorum's return, the
first final answer took 3.8 s in run 1, and at most 0.4 s in the others.

## The promises

| Promise | Cases in run 3 |
|---|---|
| `ACSC` and `applied` name the transfer that paid | 92,059 |
| `RJCT` is on the ledger, never pays and has its cause | 17,078 |
| A final status stays, at both gateways | 100,216 |
| What is paid was ordered, with that amount and the accepted account, and no balance goes negative | 90,424 |
| Only what its payee accepted is paid, and its credit is stored from an inbox under one ref | 81,630 |
| A payment, its copy and its correction pay once | 2,114 |
| Returns never exceed their payment, and each paid return's message arrives | 818 and 1,157 |
| A refusal uses no id and makes no offer, or the id pays other content later | 18,811 and 99 |
| What is `queued` ends with no resend, and a cancel's answer is true | 7,100 and 1,100 |
| An inbox's `ACSC` is the credit of that very offer | 203,644 |
| A credit on a lost page comes again at that gateway, whatever other polls acknowledge | 8,124 |
| The payee of each rejected offer hears of it | 11,230 |
| A recall is `delivered` only once it is stored, and a pending one arrives | 822 and 21 |
| Each cursor gives every debit, every credit with its own text, and every rejection | 271,272, 271,086 and 84,330 |
| A search gives no false status, and both gateways find the same rows | 2,562 and 600 |
| A limited token keeps its accounts, amount and daily sum, and its refusals use no id | 762 and 1,074 |
| A read is the replay's balance at its height, and is not below an earlier read at any gateway | 2,179 |
| All honest nodes export one history, and a node's balances are its replay | 1,890 accounts |
| Nothing new is final without a quorum, service resumes within 10 s, and a cheat is proved within 30 s and replaced | Once in each run |

The checker noticed each of 33 wrong answers that were planted in a record, such as a lost transfer, a credit under another ref and a missing row of a cursor.

## What was found

1. **[A copy of a paid payment can end as `TM01`](bugs/copy-ends-as-too-late.md),** and the cursor then says `release`. Runs 2 to 4 had 12, 6 and 7 cases.
2. **A queued offer's rejection missed the payee's cursors,** once. The payee rejected it, and the only gateway that had it was killed 0.2 s later.
   `OpenRowSweep` leaves an offer with a far deadline to its payer's word, which went to the dead gateway. Asking about such offers from before the
   gateway's start would cure it.
3. **An acceptance that names another account got 409 `already_accepted` when it was repeated at the twin,** once. The first had been paid to that very
   account a moment before, and the twin had just restarted. The credit was right. The cause is probably `isDiverted` in `Hearing`, which was not confirmed.
4. The [known loss of texts with a disk](../docs/record.md#limits) is not rare under load. The wipe left 62 credits without `credit` in run 3, and 37 in run 4. All had been
   offered in its last 3 s, and the inbox told of each.
5. The manual said that a refusal uses no id, beside `too_many_offers`. That reason can also come after an offer has been out, so the page now says that it is pending.
6. The drill `message-record` failed, because it waited for the end of a pacs.009 that exceeds its account. Such a payment now waits in the queue. The drill
   now cancels it, and allows `DS02` only there, which a second reader found as strict as before. Its other checks held, over 61,793 answers and 760 payments that several banks offered. The mended drill passed a run of 45 s, with one such cancel.

Two of the checker's own rules were wrong in run 1. It counted `replayed: false` in answers that were not final. It also took the 429 for a verdict on a new
connection for a breach, which the manual allows.

The changes to the beat, the convoy, admission, the mirror's timer and the JVM's flags were read too. No defect was found, and no test of theirs had become less strict.

## What was not checked

- Seven members, 15 million accounts, 40 watchers, several machines and the brief's rates.
- Any liar but an equivocating leader, and `meridian chaos`.
- Cut links, power losses, full or damaged disks and wrong clocks.
- Ceremonies, upgrades, a twin of 5.0.0, holds, statements, signing off, the horizon and the verifying of receipts.
- A gateway with a host of its own, which gets other flags for its JVM. The shortest beat needs idle cores, so it may never have been used.
