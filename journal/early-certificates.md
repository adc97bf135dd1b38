# A certificate in four trips, and then three

Both steps are built, and on by default. This file has the rules, the holes found on the way to them, how members follow them, and
[what each step gains](#what-each-change-gains). The rules are checked in [`model/early`](../model/README.md#early-certificates), and were
[reviewed independently](early-certificates-review.md) before they were built. They are given here as that review left them.

| Part | Rules | Its story |
|---|---|---|
| Members: signing, sending, records | 1-4, 6, 8-10, 13, 14, 18, 19 | [Below](#how-members-follow-the-rules) |
| Offences and forks | What convicts | [tracing-early-forks](tracing-early-forks.md) |
| The restart ceremony | 15-17 | [restart-over-early-certificates](restart-over-early-certificates.md) |
| Opening a view | 20-24 | [opening-a-view](opening-a-view.md) |

## The problem

A transfer took five trips, and one leader with seven members can do it in three. An unsafe timing patch on separate
machines cut the median from 64 ms to 49 with four trips, and to 40 with three. A first design and its review, which found
ten holes, were written before turns, before an epoch could begin ahead of its handover, and before execution ran ahead of
finality. So the rules were written again against today's code, and modelled afresh.

They build on one chain in a view, `ancestors`, `lineage`, openings in first blocks, a tip in each NULLIFY,
and execution with undo. Numbers are for seven members. In general five is 2f+1, six is all but one, two is f, and three is f+1.
Names like `ONE_VIEW` are the model's switches: removing any of them gives a counter-example.

## Step B: five OUTCOMEs on a lock

**What is signed.** An OUTCOME has its own purpose, `outcome/1`. It holds a grade (`locked` or `voted`), the block's view and
lineage, and the fields of its COMMIT. The bytes of a COMMIT, a handover and a receipt do not change.

1. **The held lock** is a new mark: the highest lock whose block and all ancestors are in the signing record or the block
   log (`HELD_IS_WHOLE`). It stays when the lock moves to a block that is not whole yet (`HELD_OUTLIVES_LOCK`). Usually the
   NOTARIZEs have stored everything, and it rises in the FINALIZE's own sync.
2. **A locked OUTCOME** is for the held lock or an ancestor in the same view (`ONE_VIEW`). The marks are synced, and this
   process has broadcast that lock's FINALIZE (`OUTCOME_AFTER_SYNC`, `OUTCOME_AFTER_VOTE`). It needs no sync of its own, and may
   follow the view's NULLIFY. An ancestor must be one by parent links and by `ancestors` alike.
3. **No OUTCOME at or above an epoch's end** (`STOP_AT_END`). The guard refuses a result with a next committee, and execution
   does not pass one. Waiting at other acts is for the undo's sake, and safety does not need it.
4. **A new epoch** still begins only with the COMMIT certificate of the end (`ENTER_ON_HANDOVER`). As with COMMITs, no OUTCOME is signed
   while `Marks.handover` is set. A block proposed ahead is an ordinary first block: it gets no vote, and so no OUTCOME, before that.
5. **A certificate is five identical statements** (`FULL_QUORUM`, `ONE_GRADE`, `ONE_VIEW`). Blocks that a view inherits get only their
   COMMIT certificate.
6. **A member takes an early certificate for a finalization,** decides its block, and shows the certificate to the others. So the
   COMMITs follow while a quorum is up, and reads still see only certified state. One signer alone cannot serve a read at that height.
7. **The opening** is, in step B alone, the old one: the view starts at the anchor, the notarization of the highest lock. Turns change nothing in step B.

### What convicts

| Offence | Gains |
|---|---|
| `two_blocks`, `two_branches` | An OUTCOME counts as a vote of its view |
| `finalize_and_skip` | A locked OUTCOME counts as a FINALIZE |
| `two_results` | Two OUTCOMEs, or an OUTCOME and a COMMIT, with different results for **one block**. Never for one height (`TWO_RESULTS_IS_FOR_ONE_BLOCK`) |
| `two_histories` | An OUTCOME, and a later COMMIT whose history has another result for **that block**. The exhibit must open the leaf |
| `past_the_end` | Nothing (`PAST_THE_END_IS_FOR_COMMITS`) |
| `vote_and_skip`, from step C | A voted OUTCOME, and a NULLIFY of that view or a later one whose tip is absent, of an earlier view, or of that view and neither the block nor a descendant |

Both kinds of skip must count a NULLIFY of version 1 too, or a liar denies its tip for free by signing the old form. No honest key has
one at or after the view of an OUTCOME, since the upgrade makes it leave that view.

Two whole certificates that conflict halt whoever holds them, whatever their kinds. With up to four liars each has an honest signer,
and these records then convict three. All are kept outside `signing/`, which the fence and the ceremony destroy.

8. **The newest finalization** is synced no later than the decision, and so before the COMMIT (`KEEP_FINALIZATION`). With it go the
   headers from the block log up to its block, void ones included (`KEEP_VOID_HEADERS`). It is stored only with a decision that those headers join. Each epoch's
   last stays for good. It shares the decision's sync, and is copied out before a key is destroyed.
9. **Every opening** on the chain stays when blocks are pruned (`KEEP_EVERY_OPENING`). At a view every 55 s that is about 1,600 a day.
10. **Undone headers.** Before the signing record lets go of a block that the block log lacks, and that lies at or under an
    OUTCOME of this key, its header is stored for good (`KEEP_UNDONE_HEADERS`). The code keeps every journaled header that is never logged, and copies all out before a key is destroyed.

**Beyond four liars** an early certificate may convict nobody, which the model shows with five. Two COMMIT certificates convict as today.

### The gateway

11. An early certificate answers callers and raises the read floor, and nothing else. The id index, the bank's chain and the window wait for the
    COMMIT certificate, and so do exported receipts. Each answer names its kind, and a caller may ask to wait.
12. The gateway appends it to a file at once, and deletes it when a COMMIT certificate proves the same result at that height. After a second without one it
    syncs the file, and shows the certificate to the members (rule 6) and to its witness. A mismatch is a fork, never a
    damaged index: it halts, and publishes the certificate. One that a ceremony has voided halts nobody.
13. A member's answer to a poll is at least the height of its highest OUTCOME, capped by its lock, or by its tip if that is of the lock's view. So it falls when a
    later view starts lower. A new process counts all up to that cap as signed.

The first design had the gateway verify every opening before it accepted a view's certificates. That puts a fetch and 10 to 15 signatures in
the very wait that we measure, after a leader fails. Rules 1, 9 and 10 leave the openings with an honest signer instead. The price is that the proof needs
that signer's disk, as the paths and the finalization already do.

### The fence

14. `Marks.lack` treats a locked OUTCOME as a FINALIZE, and a voted one as a NOTARIZE. The restart check needs no new sighting, because of rule 2.

### The restart ceremony

15. A report adds the held lock with its notarization (`REPORT_HELD_LOCK`), the finalization, the tip with its PROPOSEs (`REPORT_TIP`), their blocks, and the
    gateways' early certificates. All are read before the key is destroyed.
16. A tail counts only under a notarization, a finalization or an early certificate, with headers that join it to the base (`REPORT_NEEDS_PROOF`).
    The plan follows the one of highest epoch and **rank** (`PLAN_BY_RANK`, `PRESENTED_CERTIFICATES_RANK`), as far as the reports have whole blocks and the epoch lasts.
    Other locks are void, and no fork.
17. Above it, in its view, the plan follows the tips as far as they agree. It names the blocks beyond as perhaps void (`PLAN_NAMES_DISPUTED`).

So a presented certificate is kept if any report has its blocks, and any other if one honest signer reports. The exception is a voted certificate that nobody
presents, where a proposer signed two branches. That has no cure: the reports look the same whichever branch was certified.

## Step C: six OUTCOMEs on a vote

18. **The tip.** A NOTARIZE becomes the tip if the lock is of this view (`TIP_AFTER_LOCK`), is held (`TIP_ON_HELD_LOCK`), and is at most 32 blocks below. The key must
    itself have voted for every block in between (`TIP_OVER_OWN_VOTES`). Their compact headers and PROPOSEs, and the lock's compact header, are synced with the tip. They stay until
    the next tip replaces them. The tip outlives the view (`TIP_OUTLIVES_VIEW`) and runs on through turns. It ends with the epoch.
19. **A voted OUTCOME** is for the tip or an ancestor in its view, after the tip's NOTARIZE was synced and broadcast by this process. Rules 3 and 4 apply. Six identical
    ones are a certificate (`ALL_BUT_ONE`).
20. **A NULLIFY** whose tip is of a later view than its lock, or over 32 blocks above it, is invalid (`TIP_NEEDS_LOCK_IN_VIEW`). A tip above the lock comes with the records of rule 18.
21. **An opening** has, for each tip above the anchor in the anchor's view, the tip's chain of headers from the anchor's height up. **Each but the lowest has the PROPOSE of the seat that
    its parent names** (`TIP_SHOWS_EVERY_PROPOSE`). Without them the opening is invalid. A tip is never read as absent.
22. **The base.** A block above the anchor, on its chain and in its view, has the *support* of each tip that is that block or a descendant (`DESCENDANTS_SUPPORT`).
    - If the blocks with support two lie on one chain, the base is the highest (`SUPPORT_OF_F`, `BASE_KEEPS_SUPPORTED`).
    - Otherwise two of them share a parent, and the seat that this parent names has signed both. The opening must not hold **that seat's** NULLIFY
      (`SPLIT_LEAVES_OUT_PROPOSER`, `PROPOSER_OF_THE_TURN`). The base is the highest block with support three (`SPLIT_FOLLOWS_MAJORITY`).
    - If there is no such block, it is the anchor. The view's first block is a child of exactly the base (`EXACT_BASE`), and its proposer is the view's opener, whatever turn the base names.
23. A voter checks each block from the anchor to the base as if it were proposed, its time included, and syncs them with its first NOTARIZE. Blocks that it has already decided need neither.
24. **Moving on and opening are now two things.** Any five NULLIFYs move a member on. It then signs its own for the view that it left, which it may do for any earlier view that is not below its
    lock's (`NO_NULLIFY_BELOW_LOCK`). The opener goes on collecting them. It opens at once with any valid five whose base it has, the lowest first, and otherwise fetches for all candidates.

**A PROPOSE now bears on safety.** If an honest key signs two branches, rule 22 leaves out an honest member, and two liars fork the ledger (`NO_TWO_PROPOSALS`). So three of
the guard's rules become safety rules: `LEAD_ONCE`, `SYNC_BEFORE_PROPOSE` and `TURN_ON_OWN_BLOCKS`. Each has a mutant.

A voted certificate needs a lock in its view, so the first blocks of every view and epoch take four trips. A change of turn does not pause it.

## Holes

The review of the first design made ten corrections. Eight are in the rules above, some in a stronger form; rules 11, 12 and 24 come from it. The one about the upgrade was met by version 2
of the votes, and the last by today's doubts. If a release ships between B and C, C must begin with a new epoch, since earlier tips have no stored PROPOSEs.

These are new. We found them by reading the code against the design. The model then gave a counter-example for each one with a switch.

| | Counter-example | Rule |
|---|---|---|
| 1. An OUTCOME escapes the fence | A key syncs a lock and crashes before its FINALIZE leaves. It restarts, and sends a gateway an OUTCOME on that lock. Its disk is then restored to just before the lock. Members saw nothing newer, so it is not fenced, and its next NULLIFY convicts it | 2, `OUTCOME_AFTER_VOTE` |
| 2. The ceremony loses a signer's block | A key signs an OUTCOME on block 1, and then locks on block 2, which it has only the header of. Its one lock now leads to no whole chain, and block 1 is in its record with no proof | 1, `HELD_OUTLIVES_LOCK` |
| 3. A tip that cannot be shown | `Marks.notarizing` makes a tip of any vote near the lock. A key locks on 1, passes 2 by `follow`, and votes for 3. It never had the PROPOSE of 2, so it can make no valid NULLIFY | 18, `TIP_OVER_OWN_VOTES` |
| 4. The evidence is in a void block | Three liars. X ends the epoch, and its rival Y gets an early certificate. The next opening takes X for its anchor, and a child of X is finalized, so X gets its COMMITs. That opening is in the child, which is void and never enters the block log | 8, `KEEP_VOID_HEADERS` |
| 5. The evidence is undone | Three liars certify two branches of one view at different heights. The proof needs a path under the higher block. Its honest signers catch up on the other branch, and `SigningRecord.release` drops their blocks by height | 10, `KEEP_UNDONE_HEADERS` |
| 6. A forged link between turns | Block X has a voted certificate. Two liars name a tip whose parent is an unsigned sibling of X. That looks like a split by X's honest proposer, who is left out. X has support two, and is dropped | 21, `TIP_SHOWS_EVERY_PROPOSE` |
| 7. Nobody knows whose turn it was | An opening has only the anchor's notarization, which names no successor. So the proposer of the anchor's children cannot be checked. The header must come with each tip, since a member can lock on a block without storing it | 21, argued |
| 8. Reads go back | After a restart a member tells polls its decided height (`EpochService.signableBefore`), which can be below an early certificate that it signed | 13, argued |
| 9. Five votes pass for six | `Certificate.isValid` and `Tally` know one quorum, and would accept five voted OUTCOMEs. That forks with two liars | 19, `ALL_BUT_ONE` |

Three rules of the first design went. An opening need not have exactly five NULLIFYs: the model allows more, as today's code does. An early certificate need not wait for its openings. And
no read has to be served from speculative state, because of rule 6.

## What is checked, and what is not

| Option | Verdict |
|---|---|
| Extend `ordering.pml` | Not tried. With seven members it reaches three blocks, and the counter-example of hole 6 has five |
| One SAT problem with no order of events | Fast for seven members, but a crash cannot be said in it. It can only assume what crashes leave true |
| That, and a second problem that steps one key and shows those assumptions | Chosen. Both use one function for the offences |

**Exhaustive within bounds:** the goals in [the model's page](../model/README.md#early-certificates). Nothing is searched at random.
The usual cases took 21 CPU-seconds on a busy machine, and the long ones 147 more. Each of the 59 switches has a counter-example. `OUTCOME_AFTER_SYNC` has one only together with
`OUTCOME_AFTER_VOTE`, which implies it.

**Only argued:**

- Anything beyond the bounds, and that the two parts compose. For the ceremony the link is by hand, from `unreported` to the reports in `ceremony.py`.
- One key across a change of epoch, so rule 4's wait for the block log and the claim to propose ahead. The committee's model allows any PROPOSE before the handover.
- That an honest vote vouches for the view's opening and every PROPOSE below it. A key that joins a chain by `follow` or by a FINALIZE relies on earlier honest voters for that.
- Rules 11 to 14, 23 and the choice in 24, the bound of 32, results, undo, and the two offences about results.
- That the kept records are really on disk, reach one party, and yield their Merkle paths. The model shows only that they are enough, and that each is needed.
- Progress in time. One case is worse than today: if a proposer has signed two branches and two other members are down, the five that remain may make no opening until one returns.

## How members follow the rules

### The guard hands out warrants

An OUTCOME needs two things that come from two threads at about the same time: the result from execution, and the synced vote from the journal.

| Option | Hand-offs after the later of the two | Verdict |
|---|---|---|
| `SigningGuard.outcome` on the ordering loop, as planned and as COMMITs go | Two: to ordering, and on to the results loop | Not built. The ordering loop checks 13 signatures a block, and this would queue behind them |
| The guard issues a `Warrant` for one block and grade, and the results loop signs | One | Chosen |

The guard works out the warrants when it takes the vote, and the journal hands them over straight after sending it. So rule 2 holds by construction, and a
lock from an earlier life never gets one. The results loop builds a block's proofs while the vote is still being synced. It signs nothing for a block
with no subscriber's batch, so an idle ledger has no OUTCOMEs, and its polls and reads are as before.

### Frames

Frames, not bytes, are what a member spends its CPU on, and three statements a block would have tripled those to gateways.

- A bank's results go once, with the member's first statement to that gateway. A gateway that missed them takes any other member's copy, or asks.
- A later statement waits up to 16 ms for the next frame, unless the gateway's subscription says that its callers need that kind. A member cannot know
  this itself: it does not see the others' OUTCOMEs, and two liars can vote and then withhold theirs. The gateway sees which certificates answer its callers.
- Later statements are sent whole. A bare signature would save about 150 of 260 bytes, but the witness and the gateway could then check it only against an
  earlier frame, which they may have missed.
- The plan had OUTCOMEs dropped under congestion. No rule does that: execution stops speculating when it lags, and then there are none.

### The records

The plan put the finalization in the marks, which are written three times a block. It is an entry of its own instead, written once, and written again if it
would otherwise hold on to an old segment. The tip is stored as its trail, which is never trimmed: that is about 1 KB in each sync, and one case fewer.

What the signing record lets go and the block log lacks goes to `annals/`, with each view's first header. That log is synced on another thread, since it is written just
after a view change. It has no index until a fork makes someone read it. A node that joins by a state transfer has no earlier openings, so a tracer asks every node.

### What each change gains

In the simulator, so these count trips and not CPU: seven members in four sites that are 10 ms apart, four banks, 2,400 transfers/s for 4 s, one seed.
The wait is the mean from a batch's sending to the caller's certificate. Frames and bytes are those from a member to a gateway, for each block with that bank's batches.

| | Wait, ms | With two members down | Frames | With two down | Bytes |
|---|---|---|---|---|---|
| Waiting for COMMITs, on the new code | 57.5 | 63.5 | 2.0 | 2.0 | 1,082 |
| Step B | 45.1 | 49.0 | 1.04 | 1.05 | 811 |
| Steps B and C | 33.5 | 49.2 | 1.04 | 2.0 | 1,076 |
| B and C, every statement sent at once | 33.7 | 49.1 | 3.0 | 3.0 | 1,089 |

Each step takes off one trip and a little more. Sharing frames costs the caller nothing, and makes the COMMIT certificate 4 ms later.
On `main`, 1455d753 is step B with the openings of C, and its child ea0f2f02 adds only the voted OUTCOME.

On [separate machines](leader-failure-on-machines.md#the-runs-with-early-certificates) B took the calm median from 60 ms to 48, and C to 39. In one run there, the voted OUTCOME left 1.1 ms after the NOTARIZE, which took 2.6 ms. Execution begins in the task that
takes the vote, and one hand-off follows it, so what is left there is execution itself. Four runs on one overloaded machine answered every transfer rightly,
and their times say nothing.

**The price is in reads.** A read that must not fall below an early certificate waits for that height's COMMITs, one or two trips later than before.

### Evidence

`scripts/outcome-mutants` removes each of 27 safeguards, and a test fails for each. Most are the guard's unit tests, which replay holes 1 to 5 and findings 1, 6, 8 and 15 of the
review, because seeds seldom reach what needs three liars or a restored disk.

The new messages moved two tests' timing, and both showed older faults:

- A woken writer with a batch in flight did not fetch the other gateway's work until its next resend. The first guess, a back-off left over from empty probes, was wrong.
- A slow member's vote that came after its view had ended counted as a prompt one in the next, so the members that caused view changes looked on time.
