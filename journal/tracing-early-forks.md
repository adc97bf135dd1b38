# Convicting after a fork with an early certificate

## The problem

Two COMMIT certificates that conflict are their own proof. An early certificate is not: an honest OUTCOME may be undone, so an OUTCOME
and a COMMIT for different blocks are no offence. [The rules](early-certificates.md#what-convicts) say which records are enough, and
the model checks that. It does not say how they reach one party within 30 s, after a power loss, while liars send what they like.

## What travels

| Option | Verdict |
|---|---|
| The gateway fetches headers and openings from the members and stores them (rule 12 as first written) | Not built. It needs a request that liars can answer with any amount of junk, and it still lacks the other side's finalization |
| Everyone publishes its records as strays | Not built. Strays are limited for each signer, so liars could crowd out their own. Headers are no statements |
| Only whole certificates travel | Chosen |

The chain under the higher of two certificates leads, opening by opening, into the lower one's view or past it. So whoever has those headers
needs only the lower *certificate* to make every proof. A certificate checks itself, and up to 2f liars cannot make one alone. The gateway
stores nothing but its certificate, and there is one new message, repeated each second, with no state to lose.

The first sketch kept one set of unconfirmed certificates on each node, and relayed it. A node that is stuck on the lost branch cannot confirm any
later certificate, so liars could fill that set with true ones, just where the headers are. Each peer now has a room of its own, and only what comes
from a gateway is relayed, once.

## A wrong guess: every NULLIFY to every gateway

Only gateways hold OUTCOMEs, so they must see the NULLIFYs that deny them. Sending all of them failed the test of a thousand failed views:
6,327 messages in ten seconds, against 5,113 before the storm and a limit of 1.2 times that. Sending all but those of views that the ledger
has left gave the same, since nothing is final in such a storm. A gateway passes on every OUTCOME that does not come true, so it needs only
NULLIFYs that deny a *final* block. Members now check for those each second, as blocks become final, and the test passes.

Watchers get no OUTCOME that comes true, so a calm run costs them nothing new. A window now stores each statement once with its signatures,
which should pay for most of what the OUTCOMEs add at a gateway. That was not measured.

## How it is tested

The plot `forks` needs no liar that knows the protocol. For a fork between views, the liars' replicas stay honest, and their disks are put back
in between. For one within a view, they sign whatever each half signs. The liars then vanish and everyone loses power twice, with a catch-up
in between, before any evidence may pass. In three runs of four the members' own messages stay blocked too, so that only the records can convict.

150 seeds of its ten forks passed. The slowest took 4.2 simulated seconds from the last return of power to three proofs and a halt on every
honest node. Holes 4 and 5 are among the ten, and the mutants `keep-void-headers` and `keep-undone-headers` failed only there.

Two removals are caught by unit tests alone. Without the comparison of an opening's PROPOSEs, the members who receive that opening still compare
them as they arrive. And an OUTCOME above an epoch's end, counted as `past_the_end`, failed none of the seeds of `faults` that ran in 100 s.

`OmissionsTest` checks step C's argument on 5,000 random trees: whenever a valid opening drops a voted block, its own tips and PROPOSEs
convict three.

## Left

- No fork with an early certificate was traced on real processes, and none in the plot has pruned blocks.
- A lying member can show a finalization from the start of a long epoch. A node that has pruned that block then reads every opening since, about
  1,600 for each day, but only while an early certificate is unconfirmed there.
- A path between two branches of one view needs headers of that view. If every node has pruned them, only openings are left.
