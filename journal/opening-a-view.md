# A view change that keeps what may be certified

## The problem

Six OUTCOMEs on a vote make a certificate before any member has locked on the block. The next view started from the highest lock,
and so could drop it. Rules 20 to 24 of [early-certificates.md](early-certificates.md) say what to keep. This is what building them
added, and what they cost. They landed in `ac6aa81b`.

Simulated figures are for seven members in four sites, four banks at 150 transfers/s, no CPU time, and 24 seeds.

## Where the code departs from the rules

**Exactly five NULLIFYs.** The model allows more. But with six, two rivals can each have support three, which needs another rule. Five honest
votes always make an opening, so nothing is lost.

**A trail carries the peaks of its lowest block.** Rule 23 has a voter check each inherited block's ancestors. That takes the anchor's full header,
which a member that restarted from a snapshot lacks, and after a power loss everywhere nobody need have it. With the peaks, compact headers are
enough. The check becomes part of a NULLIFY's validity, and a base with false ancestors can never be chosen.

**An inherited block's time.** Checked like a proposal's, it can stop the ledger for good, with no liar. Tips outlive views, so every opening of
a bare quorum may have one base. If one member's clock is behind that block's time, no view ever begins. The model has no clocks.

| Option | Verdict |
|---|---|
| The voter's own clock | Stalls as above |
| No check | Two liars name a block from next year, and ledger time never comes back |
| Give in after several failed views | The same, once the liars can also delay messages |
| Make no tip of a block that some clock would refuse | One liar turns the three trips off, and a clock that jumps later still stalls |
| The word of 2f others | Survives one slow clock in a bare quorum, but not two |
| **The word of f+1, by their tips or their heartbeats' clocks** | Chosen |

The price: f liars and one honest clock that is fast could take ledger time to that clock, where it took f+1 fast clocks. The [review](early-certificates-review.md#the-code)
showed that on a healthy network, so it now takes 2f until f+1 views have failed. And a stall remains if exactly f
members of a bare quorum have a tip that all other f+1 find to be in the future. To those, it looks just like two liars and two honest members that are slow to answer.

A search found that stall in 8 of 3,400 seeds. In the one that we traced, a committee of four had lost a member, and its leader's clock had
jumped 37 minutes ahead for 60 ms. A leader held its time back by the others' *offsets* from its own clock, which jumped with it. It voted for
its own block, and with f = 1 that one tip was the base of every opening. The cure is to keep such tips from being made: the others' clocks are now
carried forward by the monotonic clock, and a member votes only for a time that a quorum's clocks allow too. A notarization needs that anyway, and
f liars cannot prevent it. What is left needs f+1 honest clocks that are fast at once, or a voter that has heard no heartbeat yet.

## Choosing among the NULLIFYs

The rule says to try every five. That is 21 sets for seven members, and 6 × 10^15 for the largest committee. `Candidates` takes the quorum with the lowest tips,
and then leaves out one supporter of its base, or the proposer that split it. If that supporter is honest, the base can be fetched from it. If not, a liar is gone.
So f+1 attempts are enough, which a test checks on random trees.

## What it costs

The longest wait in ms, as the mean and the range:

| Build | The leader is killed | It freezes |
|---|---|---|
| Just before, with answers from COMMITs | 102.8, 87 to 116 | 123.8, 114 to 130 |
| **`ac6aa81b`** | **102.6, 87 to 116** | **123.3, 112 to 129** |
| The same, with no wait for the claim to lead | 102.2, 91 to 121 | 122.2, 113 to 129 |
| `1455d753`: answers from locked OUTCOMEs | 98.1, 83 to 111 | 110.9, 103 to 117 |
| `02bf28cb`: and from voted ones | 82.6, 66 to 114 | 110.5, 99 to 117 |

On one shared machine at 20,000/s, two runs of each of the first two builds survived a killed leader with every answer right. Their slowest seconds were 156 to 181 ms,
and calm seconds reached 150, so they cannot tell the builds apart.

## Wrong guesses

**Keeping supported blocks would shorten the wait.** It does not. Members go on voting while they doubt, so a dead leader's last blocks are notarized before anyone
signs NULLIFY. A base above the anchor needs lost or withheld votes.

**The claim to lead should ride on the NULLIFY's sync.** The third row removes that wait altogether, and so bounds the gain at about a millisecond. The claim now bears
on safety, so we did not change its rule for that.

**The fault plot would catch the proposer's rules.** `voters-check-the-start` and `no-finalize-after-nullify` timed out there, and `lead-once-a-view` took hundreds of seeds.
The plot `openings` plays only view changes, at about 0.8 CPU-seconds a seed, and catches each within 50. `turn-on-own-blocks` needs a leader that does not vote
for its own last block, so the plot sets its clock back at that instant. The rules that only make progress have scenarios instead, in `scripts/heuristic-mutants`,
since a later view hides their absence.

## Found on the way

- **Final headers were dropped.** A header that a member had not backed went two views later, with the batches gathered for it, even if it was final or a base. A fetch that took
  longer than two views began again each time. A block now stays for as long as something that is vouched for leads through it.
- **An opener could show any number of first blocks,** at different heights, each with 32 headers to fetch. A second one is now a proof against it.
- **A member sat out the view after a state transfer,** for up to 55 s, because it cannot join its votes to the view's chain. That was free while five votes were enough.
  With another member down it cost every transfer a trip: a p99 of 54 ms against 37 on equal links. Such a member now says so, and the view ends after 1.5 s if another is gone.
  Two liars can use that to end a view every 1.5 s, but two liars can also withhold the sixth vote.
