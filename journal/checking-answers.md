# Checking the answers on real processes

## The problem

The fault run had passed release 1.0.0, which said `ACSC` for payments that moved nothing, called one outcome new twice, and let heights go back. Its callers were too polite: one gateway at a time, one attempt at a time, one wording of each message. And it excused reads during a takeover, because the manual did.

## What is promised, and what holds it

| Promise | The callers now | Checked as |
|---|---|---|
| `ACSC` is of this transaction, once, and `RJCT` is final | Reword each order under the same identifiers, with and without a UETR | `STATUS_TRUE`. An order is known by its amount, so no derived id is trusted |
| What every attempt had refused never applies, and what is paid is not refused | Hang up, send twice at once, and resend what they were just told | `REFUSED_STAYS_OUT` |
| At most one answer is no replay | The same | `NEW_ONCE`. "Exactly one without faults" is left to the simulator |
| Heights never go back, at any gateway | Send each read to either gateway | `READS_ADVANCE`, `READS_CURRENT` |
| Either gateway serves alone | Know nothing of the gateways' health | `SERVICE_RESUMES`, with no excuse while one is up |

## The release fails it

Four members and two gateway processes of 1.0.0, one bank with a spare, 800 transfers a second, and one `duel`. The callers and the duel were sharpened between the runs, because the second rule's checks had found nothing.

| Seed and duel | `STATUS_TRUE` | `NEW_ONCE` | `REFUSED_STAYS_OUT` | `READS_ADVANCE` | `READS_CURRENT` |
|---|---|---|---|---|---|
| 1: three rounds of drawn lengths | 387 | 0 | 0 | 49 | 462 |
| 2: callers also resend what they were just told | 386 | 0 | 0 | 44 | 515 |
| 3: six rounds, long with a quorum and short without | 389 | 3 | 0 | 52 | 649 |

Two first answers need calls that still wait at both gateways when the quorum returns, so that round must be shorter than a call. These runs never caught the woken writer refusing a paid id. Only `VerdictTest` and the simulator show that check failing.

## What it found in the new code

Four members, two gateways for each bank, and 800 or 1,200 transfers a second, on six cores of a machine with a load average of 70 to 250.

| Found | Cause | Outcome |
|---|---|---|
| A transaction paid twice | Twins, below | Fixed |
| `gateway takeover` failed | It gave a gateway that had just started 5 s to answer a first question | It has 30 s |
| 91 writes were `pending` 5 s into an outage | With all members down, a spare cannot reach its writer, and cannot tell a new id from one paid half a second ago | The check was narrowed for that case alone. Since 053077be the spare remembers what it has forwarded and refuses the rest, and the check has no exception |
| Twice, `replayed: false` came after the caller had the outcome | The gateway that signed a batch keeps the one first answer, and the other had meanwhile replayed the outcome | Still one such answer. The manual had promised more than two gateways can know, and the old check now holds only where there is one |
| 66 takeovers in 40 s over ten banks, with no fault | Seven members and four gateway processes short of CPU: a slow writer looks silent | No answer was wrong. A spare has since learned to wait longer for a late writer, which these runs do not have |
| **22 to 28 s without service after a blackout**, and a first wait of 12 s | Seed 2, with seven members and 16 processes on the six cores. Members replayed 898 blocks for 11 to 17 s, and then changed views for 8 s. During the first wait the callers stalled for 3.8 s | Seen again, [below](#a-second-checker) |

After these changes, on d8978ff, seed 1 went through all twelve episodes with four members and broke no promise, over 368,858 transfers and cancels. The load average was 80 to 150, and the longest wait with a quorum 6.3 s.

## A second checker

These runs had seven members, two gateways for each of ten banks and 2,000 transfers a second. The last two went through all twelve episodes.

| Commit, seed | Cores, and load average | Transfers and cancels | Wait after the blackout; the broken swap | Broken |
|---|---|---|---|---|
| Before d8978ff, 2 (the first six episodes) | 6, shared; 108 to 225 | 198,600 | **28.4 s** | `SERVICE_RESUMES` |
| 985771e2, 2 | 16, shared; 33 to 108 | 525,969 | **10.2 s**; 9.4 s | `SERVICE_RESUMES`, for three banks |
| b51be948, 4 | 16 of its own; up to 111, with the test suite on 16 others | 558,259 | 4.5 s; 7.5 s | None |

In the second, members had no snapshot yet, since one is due after 625,000 of work however small the state is. Twelve cold
nodes each replayed about 4,400 small blocks at once, which took the members whose logs were read 7 to 8.7 s. The one view change took 0.2 s. A profile
showed no hot spot, and one node alone replayed the run's 17,629 blocks in 2.9 s. So the replay was short of CPU.

Nothing was changed for it, and the seed was not run again. The third run does not show a cure: its blackout came after 9 s, and the second's after 75. A small state could afford more snapshots, which would mend this run and
leave 15 million accounts as they are. Not tried: a greater weight for a block, which would shorten the replay of a quiet ledger of any size.

### Were the narrowed checks as strict as the rules?

| Check | Finding |
|---|---|
| A repeat is marked as replayed only with one gateway | Yes. The rule is at most one new answer, and `NEW_ONCE` has no exception. In the second run, four ids got their new answer from a call sent after a replayed one, each with an attempt that had no outcome. A gateway that called everything a replay would pass, and only `FailoverTest` holds "exactly one" for two gateways |
| `REFUSED_STAYS_OUT` needs every attempt refused | Yes: that is when a caller may give up. Refusing a paid id is still reported at either gateway. Refusing an open one is not, since the record does not say which gateway answered |
| The simulator forgets what an earlier life of a gateway forwarded | Yes, for the same reason. Callers who follow the manual are checked without it |
| `DS02` for an excerpt | **No.** It was allowed in any row, and another wording under a paid id could have any code. Both must now be `AM05`. The second run's record passes the stricter check |

What remains is the system's doing. After `[flawed, A]`, the excerpt `[A]` is `DS02` and not a named duplicate, 99 times in that run. Whoever
reads that as leave to pay under a new `MsgId`, without having seen the `ACSC`, pays twice. The manual says to resend such a message whole.

### Beside greedy clients and relays

Each drill ran twice on e80445d7, on a virtual machine of 32 cores that ran nothing else. No payment or health check failed.

| Drill | CPU-seconds lost to the machine's host | Result |
|---|---|---|
| `greedy-clients` | 1 | Calm p99 10.7 to 18.5 ms, and at most 1.12 times that beside a client |
| `greedy-clients` | 188 | **Failed**: 11.4 and 40.2 ms for the flood without a token. The next two calm spans had 58.9 and 48.2 ms, which points at the host but does not prove it |
| `relays` | 16 | 1.11 times calm, which was 16 to 20 ms |
| `relays` | 822 | 1.11 times calm, which was 19 to 104 ms |

## A third checker, after early certificates

### What the fault run did not cover

| Promise | Gap | Now |
|---|---|---|
| An early certificate is final across a blackout, and with a cheat | A blackout met a block with no finalization only by luck, and never beside a cheat or a lost disk | The episode `stranded` |
| No read is below an early answer | Reads fell into the few milliseconds before the COMMITs by chance, and a pacs.002 of an order raised no floor | One early answer in four is read back at once, and every status raises the floor |
| One answer is new, though two gateways answer early | Every second copy waited for COMMITs | Some take the first certificate |
| Anything else under a rejected id is a named duplicate | Only paid ids were checked. Two wordings paid under one UETR would have passed too | An id has one content and one status |
| Each answer names its certificate | Only writes were checked | Lookups too |
| A lookup holds at its `as_of` | `pending` passed at any height, in the simulator too | It must be below the outcome's height |
| Sealed blocks serve as the log did | A run writes less than one segment | Only by hand: run 3 below |
| Gateways that share connections | None: each process has four or six banks | |

A kill keeps the page cache, so none of this is a power loss. No run reads a payee's receipt, restores a gateway from a
bucket or holds a ceremony. The counts of seeds and mutants, and all speeds, are outside it.

### Were the changed checks as strict?

| Change | Finding |
|---|---|
| e80445d7, `AM05` for whatever else comes under a paid id | Stricter: whatever failed before still fails |
| fabee53e, no excuse for `DS02` | Stricter, but it checked nothing of the sealed rejections that it came with |
| b586892d, certificates are named and hedges wait for COMMITs | As strict. A hedge had always waited for COMMITs, there being nothing earlier |
| ff57fe1c, a receipt's certificate counts as a COMMIT's | As strict: the offline verifier checks each receipt. A write's answer with an object there would pass as named |

### The runs

Each had seven members, three standbys, two watchers, two gateways for each of ten banks, and 2,000 transfers a second: 17 JVMs
on twelve cores. The machine's other 20 cores were busy or oversubscribed, and its disk was shared. Each seed was chosen beforehand and run once.

| Run | Main at, seed | Episodes | Transfers and cancels | Worst bank's wait after each blackout | Broken |
|---|---|---|---|---|---|
| 1 | ec57e7e8, 11 | The old twelve | 581,307 | **14.5 s**; 8.6 s after the broken swap | `SERVICE_RESUMES`. Three lookups break the stricter `READS_TRUE` |
| 2 | 7c1648c3, 12 | `blackout`, `stranded`, `disks`, `gateway`, twice each | 144,070 | **14.7, 13.6, 14.6, 14.7 s** | `SERVICE_RESUMES` |
| 3 | 7c1648c3, 13 | The same without `blackout` | 182,733 | **17.7 s, over 21.4 s** | `SERVICE_RESUMES` |
| 4 | 98008695, 21 | All thirteen | 620,631 | **12.4, 14.4 s**; 6.3 and 9.0 s after the broken swaps | `SERVICE_RESUMES` |

Runs 2 and 3 had the new checks and the fix for lookups. Their nodes were archives with `tail_bytes` 0 and a snapshot every
100,000 operations, and half had a folder as their store. `submit` first paid 1.3 and 2.8 million transfers, and only the latter filled
a segment. All ten archives of run 3 had it sealed at the end, four of them after being wiped. No gateway was wiped in that run.

Three of the four `stranded` episodes caught early answers above the last COMMIT certificate, for 512 answered transfers: 247
voted and 265 locked. All kept their place. In the fourth the ledger was crawling, and there were none.

**`pending` above the outcome.** Three of 834 such lookups in run 1 had an `as_of` at or above the height where the id had applied. A
gateway gave its newest certified height for whatever was still in its outbox, though that block's results might be on their way, or
another gateway might have paid the id. No caller could have lost money by it. `pending` now needs the proven head that a 404 needs, which costs it a round trip.

That fix was suspected when seeds 3530172, 3530312 and 3550346 of the plot `faults` waited 30 s for a read on b7848052. It was the simulated
network: a reply from a history loop that was blocked for 36 to 52 s held its lane meanwhile, and with it a needed member's answers to polls. 6e987326 had mended that.

**The 10 s.** In run 1, members replayed 1,480 blocks for 6 to 8 s. In run 2 they took 2 to 4 s, with more snapshots, and the worst bank
waited as long: blocks crawled, and each bank's two gateways deposed each other for up to 8 s. In run 3 the run's own processes took
98% of the twelve cores after the blackout, and all of them in calm. There was no hot spot: 25% went to the nodes' peer connections, 17% to
the compilers and 10% to the gateways' cold HTTP threads. So this size is more than twelve cores carry. It was not made smaller.

One cause was the gateways' own. One whose opening at its start had just taken 4 s deposed the winner half a second later, since only
takeovers counted towards their cost. Now every opening does. That covers four of the five moves after run 2's last blackout, by its logs; its gain
has not been timed by itself. **Not explained:** in run 3 one bank had no certificate for 9 s while its gateway was writing and others were
served, just after two changes of epoch.

Run 4 came after the last fixes, with default settings. Its own processes again had 96% of the cores after the blackout. Members had no snapshot, and
a quorum had replayed 1,235 blocks 6.6 s after it listened. The first bank was served 2.5 s later and the last after 3.3 s more, with three banks moved between
gateways meanwhile. So **the miss stands.** The last run that passed had 16 cores, fewer calls and a blackout after 9 s, so these runs show neither a
regression nor its absence. To try next: this seed on more cores; a greater weight for a block in the spacing of snapshots; and why a spare opens beside a primary that is starting.

### As a bank would

Release 1.0.0 was killed under load from 16 callers, and upgraded by the changelog's steps up to the start. All 22,080 answered transfers
replayed in their places, 320 that had no answer applied once, and `audit` found the chain sound. Of the next 200 transfers that took the first
certificate, 195 were voted and 5 locked, and all 100 with `await=commit` had that. A balance, a receipt, the payee's feed, a lookup or a confirmation
followed each at once, and agreed. Old receipts verify in the new build, and new ones in the old. Resent, reordered and corrected
pacs.008 files, with twins and two paying banks, got the manual's statuses, also where 1.0.0 had paid them.
A second such upgrade, to 18dff786, went on through the switch to version 2 of the rules with one bank's treasury key. Its 16,520 answers were kept, and
early answers continued after the switch.

## A starved tester

An earlier run reported a wait of 10.3 s before any fault. The ledger certified that bank's transfers in 51 blocks during the gap. But the callers' 5 s timers fired up to 6 s late, eleven nodes all seemed silent at once, and no call got the `pending` that a gateway sends after 3 s. So the answers were most likely stuck in the tester. A later run at a load average of 190 showed the same signs with punctual timers, which points at the one thread that served all the tester's sockets. Each bank now has its own HTTP client, and the report names the callers' longest stall. That excuses nothing.

## Twins

Transactions of one message with no UETR and the same identifiers have ids by their order. After `[A]`, the message `[B, A]` under the same `MsgId` had B rejected and A paid again.

| Option | Why not |
|---|---|
| Reject every twin but the first | Sound and simple, but bulk files with `NOTPROVIDED` throughout were paid by 1.0.0 |
| Derive the later ids from the content | A corrected amount would be paid beside the first, and what 1.0.0 paid would be paid again |
| Look the first id up before sending | Two messages at once both find it unused |
| **Seal all twins into each, and send the later ones once the first is certified as this message's** | Chosen |

It costs one more wait for each set of twins, since the document's order is kept. On the busy machine one set of 15,000 took 3.5 s, and 500 pairs did not finish within the 10 s of one call.

That left three holes, all where the first id held no seal. After `[flawed, A]` had paid A, `[A]` got `DS02` and no word of a duplicate. A bank that paid only later twins had no first id at all, so a reordered file paid them again. And an unsealed transfer of 1.0.0 passed for proof of ownership. We had been adding a rule for each: look further down the list, resend "leading" twins, let the checker excuse `DS02`.

The missing principle was that **every id that a pacs.008 uses up holds its content.** So a cancel may now have a reference, and a rejection carries the seal. The first id alone decides, at every paying bank, and a corrected transaction is a named duplicate whether or not it is a twin. The checker's excuse is gone.

| Also considered | Why not |
|---|---|
| A transfer that is sure to be declined, in place of the cancel | No new format, but a lookup would say `deadline_passed` of a transaction with no deadline |
| Cancel every earlier twin's id at each bank | A million twins of 30 banks would need 15 million cancels |
| Refuse twins of several banks | 1.0.0 paid them |

It costs 33 bytes for each rejection, and a read from an archive when a transfer meets a cancelled id. One case has no cure. Where 1.0.0's `submit` paid a later twin and left the first id unused, it stored nothing that joins the two, so an altered message can put that transaction under the first id. The same message is never paid again.

## A date in the future

It had settled on arrival, as `ACSC`. A bank expects no debit before the value date, and a rejection would use the id up, so it is `PDNG` until then, as with `FrTm`. A date has no zone. By UTC, Tokyo could not pay before nine, and by the earliest zone Europe would pay tomorrow's orders at noon. So the sender's own offset counts, where it wrote one.
