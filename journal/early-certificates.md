# A certificate in four trips, and then three

**Nothing here is built yet.** This file has the rules, the holes found on the way to them, and the order of work. They are
checked in [`model/early`](../model/README.md#early-certificates-not-built-yet), and have had no independent review in this form.

## The problem

A transfer takes five trips, and one leader with seven members can do it in three. An unsafe timing patch on separate
machines cut the median from 64 ms to 49 with four trips, and to 40 with three. A first design and its review, which found
ten holes, were written before turns, before an epoch could begin ahead of its handover, and before execution ran ahead of
finality. So the rules were written again against today's code, and modelled afresh.

Already built: one chain in a view, `ancestors`, `lineage`, openings in first blocks, a tip in each NULLIFY (which nobody reads),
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
   follow the view's NULLIFY.
3. **No OUTCOME at or above an epoch's end** (`STOP_AT_END`). The guard refuses a result with a next committee, and execution
   does not pass one. Waiting at other acts is for the undo's sake, and safety does not need it.
4. **A new epoch** still begins only with the COMMIT certificate of the end (`ENTER_ON_HANDOVER`). As with COMMITs, no OUTCOME is signed
   while `Marks.handover` is set. A block proposed ahead is an ordinary first block: it gets no vote, and so no OUTCOME, before that.
5. **A certificate is five identical statements** (`FULL_QUORUM`, `ONE_GRADE`, `ONE_VIEW`). Blocks that a view inherits get only their
   COMMIT certificate.
6. **A member takes an early certificate for a finalization,** and decides its block. So a bank that holds one can read at that
   height from any member that has the block, and reads still see only final state.
7. **The opening** is today's: the view starts at the anchor, the notarization of the highest lock. Turns change nothing in step B.

### What convicts

| Offence | Gains |
|---|---|
| `two_blocks`, `two_branches` | An OUTCOME counts as a vote of its view |
| `finalize_and_skip` | A locked OUTCOME counts as a FINALIZE |
| `two_results` | Two OUTCOMEs, or an OUTCOME and a COMMIT, with different results for **one block**. Never for one height (`TWO_RESULTS_IS_FOR_ONE_BLOCK`) |
| `two_histories` | An OUTCOME, and a later COMMIT whose history has another result for **that block**. The exhibit must open the leaf |
| `past_the_end` | Nothing (`PAST_THE_END_IS_FOR_COMMITS`) |
| `vote_and_skip`, new in step C | A voted OUTCOME, and a NULLIFY of that view or a later one whose tip is absent, of an earlier view, or of that view and neither the block nor a descendant |

Both kinds of skip must count a NULLIFY of version 1 too, or a liar denies its tip for free by signing the old form. No honest key has
one at or after the view of an OUTCOME, since the upgrade makes it leave that view.

Two whole certificates that conflict halt whoever holds them, whatever their kinds. With up to four liars each has an honest signer,
and these records then convict three. All are kept outside `signing/`, which the fence and the ceremony destroy.

8. **The newest finalization** is synced no later than the decision, and so before the COMMIT (`KEEP_FINALIZATION`). With it go the
   headers from the block log up to its block, void ones included (`KEEP_VOID_HEADERS`). Each epoch's last stays for good. To cost no
   second sync it can ride in the marks, if it is copied out before a key is destroyed or enters the next epoch.
9. **Every opening** on the chain stays when blocks are pruned (`KEEP_EVERY_OPENING`). At a view every 55 s that is about 1,600 a day.
10. **Undone headers.** Before the signing record lets go of a block that the block log lacks, and that lies at or under an
    OUTCOME of this key, its header is stored for good (`KEEP_UNDONE_HEADERS`). The simple form is every such block that was ever under the held lock or the tip.

**Beyond four liars** an early certificate may convict nobody, which the model shows with five. Two COMMIT certificates convict as today.

### The gateway

11. An early certificate answers callers and raises the read floor, and nothing else. The id index, the bank's chain and the window wait for the
    COMMIT certificate, and so do exported receipts. Each answer names its kind, and a caller may ask to wait.
12. The gateway appends it to a file at once, and deletes it when a COMMIT certificate proves the same result at that height. After a second without one it
    syncs the file, shows the certificate to the members (rule 6), and stores the headers and openings that they return. A mismatch is a fork, never a
    damaged index: it halts, and publishes the certificate.
13. A member's answer to a poll is at least the height of its lock, and of its tip if that is of the lock's view. This holds from the start of a process.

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
    the lock passes it or it is replaced. The tip outlives the view (`TIP_OUTLIVES_VIEW`) and runs on through turns. It ends with the epoch.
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
the guard's rules become safety rules: `LEAD_ONCE`, `SYNC_BEFORE_PROPOSE` and `TURN_ON_OWN_BLOCKS`. The simulator must catch their mutants before step C lands.

A voted certificate needs a lock in its view, so the first blocks of every view and epoch take four trips. A change of turn does not pause it.

## Holes

The review of the first design made ten corrections. Eight are in the rules above, some in a stronger form; rules 11, 12 and 24 come from it. The one about the upgrade was met by version 2
of the votes, and the last by today's doubts. If a release ships between B and C, C must begin with a new epoch, since earlier tips have no stored PROPOSEs.

These are new. I found them by reading the code against the design. The model then gave a counter-example for each one with a switch.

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

**Exhaustive within bounds:** the goals in [the model's page](../model/README.md#early-certificates-not-built-yet). Nothing is searched at random.
The usual cases took 21 CPU-seconds on a busy machine, and the long ones 147 more. Each of the 59 switches has a counter-example. `OUTCOME_AFTER_SYNC` has one only together with
`OUTCOME_AFTER_VOTE`, which implies it.

**Only argued:**

- Anything beyond the bounds, and that the two parts compose. For the ceremony the link is by hand, from `unreported` to the reports in `ceremony.py`.
- One key across a change of epoch, so rule 4's wait for the block log and the claim to propose ahead. The committee's model allows any PROPOSE before the handover.
- That an honest vote vouches for the view's opening and every PROPOSE below it. A key that joins a chain by `follow` or by a FINALIZE relies on earlier honest voters for that.
- Rules 11 to 14, 23 and the choice in 24, the bound of 32, results, undo, and the two offences about results.
- That the kept records are really on disk, reach one party, and yield their Merkle paths. The model shows only that they are enough, and that each is needed.
- Progress in time. One case is worse than today: if a proposer has signed two branches and two other members are down, the five that remain may make no opening until one returns.

## The order of work

Version 2 of the formats is unreleased, so B needs no new version of anything. Rows with the same number can be built side by side.

| | Work | Where | Done when |
|---|---|---|---|
| B1 | `Outcome`, with both grades. The number of signers comes from the statement. A sealed type for either kind of certificate. The messages for an OUTCOME with results, and for an early certificate | `protocol/vote` (`Statement`, `Signed`, `Quorum`, `Tally`), `protocol/message`, `proof/Anchor` | It has landed. All else waits for it, so keep it small |
| B2 | The held lock, `SigningGuard.outcome`, storing blocks that a FINALIZE passed over, and sending. Rules 1 to 4, 6, 13 and 14 | `signing/{Marks,SigningGuard}`, `consensus/{Voter,Finalizer}`, `seat/{EpochService,ResultFeed}`, `FollowerListener.speculated` | The guard's tests replay holes 1 and 2 |
| B2 | The offences, forks between any two certificates, and OUTCOMEs in the evidence lane. An undone OUTCOME is a harmless stray | `protocol/evidence`, `protocol/witness`, the vectors, `typescript/src/proof` | Each pair that an honest key can sign is tested as no offence |
| B2 | Rules 11 and 12, with the kind in each answer | `client/core/{Assembler,Certificates,Tenure,Callers,Floor,Forks}`, `client/store`, the HTTP API | A gateway that restarts between the two certificates still halts on a mismatch |
| B2 | Checkers: no early certificate is undone, no read falls below one, and forks convict from disks alone. Counts of early certificates and fall-backs | `testkit/invariant`, the adversaries, `scripts/mutants` | Each switch of the model has a mutant |
| B3 | Rules 8 to 10, and tracing a fork through them | `signing/{Journal,SigningRecord}`, `storage/EpochLog`, `audit`, `witness/{ForkFinder,VoteTracer}` | Holes 4 and 5 end in three proofs |
| B3 | Rules 15 and 16 | `restart/{Report,Reports,Salvage,Plan}`, `signing/DecidedBlocks` | A transfer with only an early certificate survives three lost disks |
| B4 | The gateway answers from early certificates. **Not before B3** | The manual, the changelog, the seeds, separate machines | B's gain is measured by itself |
| C1 | Rules 18 and 20: the tip's records | `Marks`, `SigningGuard.notarize`, `ConsensusMessage.Nullified` | Hole 3 is a test |
| C1 | Rules 21 and 22, as one pure function from NULLIFYs and headers to a base | A new `vote/Opening` beside `Nullification`, `Descent`, `ChainEnd.opened` | It agrees with a brute-force count on random trees |
| C1 | `vote_and_skip`, and proofs from the PROPOSEs in an opening | `protocol/evidence`, `witness`, TypeScript | |
| C2 | Rules 23 and 24. `Voter.horizon` and the tree must start from the base | `consensus/{Pacemaker,Voter,BlockTree,Consensus}`, `seat/Proposer` | Views open under split tips, withheld bases and power loss |
| C2 | Rule 17 | `restart` | |
| C3 | Rule 19: sign and count voted OUTCOMEs. **Last,** since it is unsafe until every member opens views by rule 22 | `SigningGuard`, `ResultFeed`, `Assembler` | C's gain is measured by itself |

B adds seven frames to a batch's fourteen, and C seven more, and [more messages have made the tail worse before](latency.md). Send a batch's results once, with the member's first
statement on it. A member may leave out any OUTCOME, so drop them under congestion. A COMMIT must never wait for one.
