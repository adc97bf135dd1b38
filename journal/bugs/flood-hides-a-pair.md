# A member's flood pushed its own conflicting vote out of every witness

**Found by** the design of the evidence lane. The manual listed it as a limit.

**How it showed.** A member signed two votes for one position of a view that failed, and both reached honest members. With 1,024 of its
strays at invented views between them, which took 16 s, no proof was made. A flood beyond its allowance also hid two votes that could
each have gone into a certificate.

**Cause.** All of a signer's strays shared one queue, which was shorter than what its allowance lets in during a minute. And only votes at a
decided height were exempt from that allowance.

**Fix.** Strays near the frontier, those far from it and the exempt ones each have their own queue. The first two hold over a minute of their
allowance, which is as long as any statement is kept. Invented views no longer push out a real one at all. A stray that f other members
have signed too is exempt: one of its signers is honest, so a liar cannot make more of them.

**Cost.** A flooding signer can fill 5,120 places in an epoch, where it had 1,024.

**Tests.** Three in `WitnessTest`, beginning with `twoVotesOffTheChainMeetAcross`, which all failed before.

## The limits that remain

| Limit | Why no design closes it |
|---|---|
| A pair that nobody else signed, inside a flood beyond the allowance | The signer shows n statements to one witness and n to another. Whether the two sets share a position is set disjointness, which takes traffic in proportion to n. The signer chooses n, up to the speed of its links |
| A pair off the chain, over a minute apart and with a flood between | A witness that has seen n such statements must be able to match any of them, so it needs memory in proportion to n. A disk only moves the bound |
| A statement whose only witness stops at once | It can stop between receiving and storing. That is now about 60 ms and a sync: see below |
| Two proposals off the chain whose headers their signer keeps | An honest leader signs two that look the same, with headers between them that join the two |
| One false COMMIT and no other | It is not two conflicting signatures. An honest node with a bad disk or memory signs the same |
| An early certificate and a COMMIT certificate of the same 2f+1 liars | Take any one signer to be honest. It signs the OUTCOME. The other 2f lie in their NULLIFYs, and with f honest members open a view that drops the block. It then signs the COMMIT. A witness holds the same two certificates, so a proof against that signer would convict an honest member |

The first two rows hold for invented views. Near the frontier there are only so many positions, and two statements in one are a proof, so there the allowance is a choice of cost.

A flood cannot be made an offence of two signatures, since [an honest member could sign any two of them](../accountability.md).

Two limits are choices and not necessities. A gateway could keep each member's last OUTCOME of every view for good, as members keep votes. And
a restart could keep a FINALIZE whose block never became final. Either pair goes unproved only if its second half comes after the first is
forgotten.

`LimitsOfProofsTest` shows the first row, in a case that is expected to fail.

## The arguments, checked anew

A statement that a witness drops, or loses in a crash, is as if it had never been sent, and its signer could always have kept it. So those
two rows give a cheat nothing, **provided that nobody acted on the statement.** That proviso did not hold. A vote counts only beside others, but a
proposal counts by itself. A leader could show two members two blocks of a view that then failed, both could vote, and its flood hid both proposals.
It took an accomplice, whose disputes used up the five proposals a second that are passed on at once.

A proposal is now exempt from the allowance once any member's vote for it has got in. Neither exemption asks any longer for a view near the last
final one, since real views can fail for longer than that. `aFloodHidesNoProposalThatAnotherMemberVotedFor` failed before.

A NOTARIZE is exempt in the same way, where it needed f other signers: a member could vote for both blocks of such a leader and hide that.
`norAVoteForABlockThatAnotherMemberVotedFor` failed before. So a flood hides only votes for a block that no honest member backed, and
FINALIZEs or OUTCOMEs that fewer than f others signed.

Taking a flood's statements in another order, or passing on invented views at once, would make the expected failure pass. Neither was built,
since the cheat would only choose other views.

## Why no cure was found for the flood

The claim to refute: **no witness whose traffic is bounded can prove every pair that reaches honest parties, and the pairs that this one misses are worth nothing to their signer.**

The cheat sends a set A of statements to one witness and a set B to another, each at positions of its own choice. A proof exists exactly if A and B share a position with
different contents. Deciding that is set disjointness, which takes traffic in proportion to the size of the sets, even with shared randomness and a small chance of error. So a design must
either let the cheat choose how much honest nodes send each other, or stop taking its statements at some point. A statement that is not taken has still reached the machine.

| Idea | Why it is no cure |
|---|---|
| Keep the first statement for each position, in a bounded window | That is done, and finds every pair that one witness holds. The trouble is a pair at two witnesses |
| Pass on a sample, chosen by a keyed hash of the position | With a key that the witnesses share, the cheat has it too, since it is one of them. With secret keys, k of n statements find the pair with a chance of about k/n |
| Exchange digests or filters of the sets | Digests find where two sets differ, and these differ nearly everywhere. A filter takes some bits for each statement |
| Pass on all that is near the frontier, and ignore the rest | The expected failure uses invented views, and would still fail |
| Make the flood an offence | A proof must convince a reader who has only signatures. An honest member that was cut off, or one under a long run of failed views, signs any number of votes for blocks that no chain has. Demanding that it show their proposals takes a deadline, which convicts a slow honest member |
| Stop reading from a member that floods, or close its link | The pair then lies unread in a socket, where today it is read and dropped. The cheat goes as free, and only the word "reach" has changed. It also lets an accomplice relay the flood, and could cut off an honest member when many views fail |
| Pass on everything | The cheat then sets every honest node's traffic and signature checks, and slows the ledger. That is a harm, and a hidden pair is none |

A missed pair is worth nothing because neither half can have counted. A half that is at a decided position, that an honest member backed, or that f others signed is exempt from the allowance. Any other
is in no certificate and made no honest member vote, so the ledger runs exactly as if its signer had never sent it. To refute this, show a run in which a dropped statement changes what an honest party signs or answers.

## The only witness restarts

A witness needs up to a second to know a stray and pass it on, and kept it in memory meanwhile. It also lost a true vote whose rival another was about to report.

**Fix.** A node appends what other nodes send it to a log (`Minutes`, `MinuteBook`), and syncs that at most every 50 ms on a loop of its own. Ten seconds into its next life, so as not to
delay service, it files what it had not judged. What had agreed with a result is only compared with its peers' strays, or every restart would spread thousands.

| Not chosen | Why |
|---|---|
| Storing only what looks like a stray | Either half may be the one that is lost |
| Passing every statement on at once | Each vote would travel n times as often |
| Syncing before a message is acted on | A sync more on each trip, and a node can still stop between its socket and its disk. That is a lost message, which no design proves |

**Cost.** Up to 20 syncs a second on a member, for which nothing waits, and by arithmetic about 1 MB a second at full load. It was not timed.
A gateway [keeps such a log too](gateway-forgets-a-vote.md). Beyond 4,096 statements a second from a member, the rest are only in memory.

**Tests.** `SoleWitnessTest` and `LimitsOfProofsTest.andOneThatFollowsAtOnce`, which all fail without it.

## A second attempt

The bound on traffic stands. Limiting a signer to the views that a quorum has opened would bound its positions, but a witness that lags does not know those views, and the pair at an invented view would still go unproved.

That a missed pair is worthless rests on a premise which no test checks. `Examiner` drops a stray that has waited for ten times its patience, and an exemption comes only with the honest votes. So a statement that is sent
that long ahead of them is dropped first. It is seen again if it travels in a certificate or an opening. By reading, no run was found in which it counts and does not travel, but that was not shown either.
