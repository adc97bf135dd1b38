# Two reviews of early certificates

The rules were reviewed before they were built, and [the code](#the-code) afterwards. Each review was independent of what it read.

## The rules

The [24 rules](early-certificates.md) were read against the model, the first design and its review, and the code as it stood before
any of them was built. **Every finding below is argued on paper**, and none was run
or searched.

**No fork with two liars was found in the rules as written,** with crashes, turns or a change of epoch. The holes are where the rules meet
code that the model leaves out: headers, polls, what is overwritten, and the ceremony.

### An honest member is accused, or the ledger halts with no liar

| | Counter-example | Rule that closes it |
|---|---|---|
| 1. Framed by `ancestors` | Five liars notarize X, whose parent is P and whose `ancestors` hold Q. A key with no chain in the view takes X's word and FINALIZEs it. Its OUTCOME for the parent P is then `two_branches`. The model's blocks have one kind of descent | 2, 19: an OUTCOME for an ancestor needs headers up to the mark that continue each other by both accounts |
| 2. A ceremony looks like a fork | A bank takes no part in a ceremony, which ends the epoch below its early certificate. The new COMMIT at that height differs, so its gateway halts and publishes a fork. The same holds for a witness that is shown the certificate | 12: a certificate that a restart left out is void. It is reported to the bank, and halts nobody |
| 3. An honest NULLIFY is invalid | Lock (w, 100) and tip (w, 132) are dropped, and the next lock is (w+1, 96). The tip is now 36 blocks above the lock, and the key can neither omit it nor leave the view | 20: heights are compared only within one view |

### Three or four liars escape

| | Counter-example | Rule that closes it |
|---|---|---|
| 4. The finalization is overwritten | B gets its COMMITs. The liars show its two honest signers a higher rival's early certificate. That is now their "newest finalization", and the one record that convicts is gone | 8: a finalization is stored only with a decision that its headers join. Any other is a fork |
| 5. Nobody compares | A dropped early certificate's batch is ordered again at another height, so no COMMIT for its own height reaches the gateway. Members drop what is shown to them at or below their final height | 12: the gateway fetches the result at that height. 6: a member compares with its block log, in any epoch |
| 6. The key takes the headers with it | The honest signer is swapped out or fenced. That deletes its signing record, with the headers that rule 10 saves only when they are released | 10: they are copied out before a key is destroyed, as in rule 8 |

A signer that joined by a state transfer has no earlier openings. Those who signed that state have them, so a tracer must ask every node.

### Reads

| | Counter-example | Rule that closes it |
|---|---|---|
| 7. A read goes back | A member executes the epoch's end, and answers polls for the next epoch. It then locks on a void block, and answers for the old one again. Or it restarts, and answers with its lock before it has executed the end that it decided | 13: an answer never goes back an epoch, and there is none before the decided block is executed |
| 8. A floor that never comes | A lying leader lets one honest member lock 500 empty blocks up, and the next view drops them. With two liars that is f+1 reports. An idle ledger takes 100 s to get there, and a starting gateway keeps that floor | 13: the answer falls when the lock moves to a later view, and a waiting read takes a later poll's floor |
| 9. "Applied", and then "pending" | The id index waits for the COMMIT, and lookups and retries go by the index | 11: they go by early certificates too |
| 10. One signer is not enough | A bank should be able to read at its early certificate's height while one signer can be reached. Rule 6 makes that signer decide, but reads are proved against a COMMIT certificate, which takes five | Prove reads against the early certificate, or promise them only with a quorum |

A polled read also waits one or two trips longer, since its floor is a lock or a tip. That must be measured.

### Stalls, and traps in today's code

| | Counter-example | Rule that closes it |
|---|---|---|
| 11. A base that is here, and invalid | Two liars' tips make a base with junk `ancestors`, a future time or too many bytes. Each honest opener has it and picks it, no view gets a lock, and the same tips come back | 24: the opener applies rule 23 first |
| 12. Moving on passes for opening | `Consensus.opensItsView` skips the check of an opening that equals the one that moved the member on. Under rule 24 that one need not be valid | 21, 22: checked for every first block |
| 13. Text and model differ | Of six NULLIFYs, two rivals can each have support three, and branches can part more than once | 22, as in the model: every such proposer is left out, and the blocks with support three must lie on one chain |
| 14. A member decides alone | It takes an early certificate, and stops voting at that height. The others may need its vote | 6: it passes the certificate on, as it does a finalization |

Rule 6 also lets any bank make a member check signatures, so it needs a budget off the ordering loop.

### The ceremony

| | Counter-example | Rule that closes it |
|---|---|---|
| 15. The tip loses its proof | A key signs a voted OUTCOME on 2, and locks on 4, which is not whole. The lock has passed the tip, so the PROPOSE of 2 is dropped, while the held lock is still 1 | 18: the tip's records stay until the *held* lock passes it |
| 16. Release 1.0.0 stored no finalization | Its decided blocks have no proof, so rule 16 drops them, perhaps for another member's dead lock. A decision that rests on a COMMIT certificate has none either | 16: locks of version 1 do not count, and a decided tail is never dropped in silence. 8: any ground of a decision is stored |
| 17. The check by height passes on a rival | A bank refused to sign a plan that ended below what its gateway had seen. A plan that follows a dead lock can be high enough, and still leave that block out | 15: a gateway presents its newest COMMIT certificate too |
| 18. After a fork the highest lock is on the wrong side | A member that decided the branch that the banks keep may hold a later lock on the other | 16: only locks that descend from every final block count |

### The two departures from the first design

**The gateway does not wait for openings.** This is sound up to 2f liars, once 4 to 6 are closed. Each certificate has an honest signer, and
whoever holds the chain under it holds the openings.

**A member takes an early certificate for a finalization.** This is safe, since the certificate's block is as final as a finalized one. It
needs 4 and 14, and it does not give what it was added for (10).

### What held

- No OUTCOME can be at or above an epoch's end, and a block proposed ahead has no anchor under it in its view, so it splits no opening.
- An honest key's proposals in a view lie on one chain across turns and restarts, so rule 22 leaves out only liars.
- A late NULLIFY under rule 24, and an OUTCOME after the view's NULLIFY, make no offence with anything that the key signs.
- No honest key has a NULLIFY of version 1 at or after the view of an OUTCOME.
- A restored disk that lacks only the held lock is not fenced. It can sign nothing wrong, and counts as lost in a ceremony.

## The code

These were read against the rules: the guard and its warrants, the voter, openings, speculation and undo, the feed of results, the gateway's
certificates and floor, the offences, the restart's plan, shared connections, and sealing. The witness was read only as far as its inquest.

**No fork with two liars, no early answer that is undone, no framing and no read that goes back was found.** That is an argument from reading, with about 350 seeds beside it, and no proof.
Four faults were found. Each has a test that failed first. For the stall that test shows the missing step, and the stall itself is only argued.

| Fault | How | Fix |
|---|---|---|
| **Two liars and one fast clock moved ledger time a day ahead,** on a healthy network. It never comes back, so every deadline passes and every hold expires | The liars' tips make a block from tomorrow the base. Its time passed on the word of f+1, and the third word was an honest heartbeat. Before early certificates it took three fast clocks | It takes 2f words, until f+1 views have failed since the anchor's |
| A view could stall for good | A lying leader fills the 32 MiB that may be uncertified, and two members have the top block for their tip. A power loss takes the last certificates back, so for the other three that base no longer fits. With the liars silent there is no other base, and only a new view would tell the undecided members what is final | A restarted member shows the ground of its last decision, so the certificates are made again with no view |
| A gateway refused an id that it had called `applied` | A spare took over, answered early, and restarted without a quorum. Its index waits for COMMITs, so it knew of no such id | While it holds an early certificate above its index, it says `pending` |
| Sealed blocks lost at a power loss | A kill leaves the catalogue's new page visible but not durable. The next life deletes the segment's file on its word, and the power fails. The entry then names a file that is gone, so the blocks must come from peers | The catalogue's folder is synced before it is read |

The first fix is a trade. Asking for 2f words always would stall a bare quorum with two slow clocks. Asking for more words than denials lets two liars who claim slow clocks
cause that stall. With the fix such a quorum loses f+1 views. What remains is weaker than before early certificates: two liars can use two fast clocks at once, or one if they
can also make an honest opener's view fail.

### The 18 findings, in the code

| | Where |
|---|---|
| 1 | `Warrants.upTo` stops at a parent that its child does not continue |
| 2, 5 | `EarlyCertificates.compare` and `ask`; `Inquest.isSettled` and `committedAgainst` |
| 3 | `Nullify.canOpen` |
| 4 | `Finalizer.deliver` passes a ground only with a path that joins it |
| 6 | `SigningRecord.retire`, which both the fence and the ceremony call. A damaged record gives what can be read |
| 7, 8 | `Reach`, `EpochService.tellReach`, `Floor.doubt` |
| 9 | `Parcel.answerAt` and `await`. It was open across a restart, which is the refusal above |
| 10 | **Open.** See below |
| 11, 12 | `Consensus.assembleProposalBase` and `admit` |
| 13 | `Opening.isWellFormed` takes exactly a quorum, so no two rivals have support three |
| 14 | `Consensus.presented`, `PresentedDesk` |
| 15 | The trail is replaced only by the next tip's |
| 16, 18 | `Branches.proved` and `choose`, `Reports.after`, `Grounds` |
| 17 | `EarlyFile.keepIfNewest`, `Rehearsal.lost` |

**A read from one signer was not built,** because it cannot keep that promise. A member has one state. When the quorum goes under load, it has usually decided blocks above any one
bank's certificate, and for the last of them there may be no OUTCOME at all: none is signed for an empty block or one with an act. A large block need not have a root of the
accounts either. So a proof against the early certificate would serve some outages and not others, for a second form of the balance's file in two languages. Keeping the promise takes
old states on members. The [manual](../docs/protocol.md#reads-and-early-certificates) states the limit.

### What else held

- A stream's identity is a signature on the connection's own TLS key, and is checked like a certificate's. A refused stream delivers nothing. So no bank can speak as another.
  One can spend another's reading rate, but only in a process that holds both keys.
- A frame is unpacked and compared before it is kept, and a segment is read back before the log or the file lets go. So no block comes back altered.
- Of the other departures in [opening-a-view](opening-a-view.md), exactly five NULLIFYs and peaks in trails only narrow what is valid. A view that two liars end every 1.5 s costs time alone.
- Warrants that a handover held back are released behind every pending sync, so each still follows its vote.

### Tests that were changed with the code

| Test | Verdict |
|---|---|
| `HostileInputTest`, results under another position | **Weaker.** It moved the first statement's results, and most have none now. Restored, and it now requires that some were moved |
| `Ceremony.hold` with `Owed` | **A gap.** A certificate with a liar's signature was not counted, so a plan that dropped one only ended the run. Closed |
| `FailoverTest`, waiting for COMMITs | As strict, but the default wait was no longer tested. Added, with the same limit |
| The plot `forks`, without a split opening and then a locked certificate | Added, and it convicts three. An honest opener orders the splitter's conviction at once, and no OUTCOME follows an act, so a liar must open that view. The first version missed that, passed four seeds by luck, and made no fork in two seeds of three |
| `HandoverTest`, waiting for COMMITs | As strict for those callers. For early callers no test bounds what a swap adds |
| `BehindTest` | Slightly weaker: taking batches may follow being current, within the same 5 s. The member now stands aside by design until it is level |
| The fault run's status reports, `VerdictTest`, `Openings`, `SlowLeaderTest` | Stricter |
| `Checker.restarted`, `StatusReports`, `GatewayLivesTest`, `GatewayWritesTest`, `StagesTest`, `SpeedTest`, `ReportsTest`, `StolenTurnsTest`, `TurnAccountsTest`, `BatchPaceTest`, the ISO codes, the drill `worst-day` | As strict |
