# One chain in a view, and version 2 of the header

## The problem

A review showed that one lying leader could censor every bank for ever, and never be proved: 0 of 191 payments in 32 s.
It signed only decoys, two heights above the block that it wanted voted on, and handed over the ancestors unsigned. Voters
judged what it owed by its newest proposal, so whatever a decoy listed counted as paid. The same opening let it park 12,736
invented headers in every voter's heap, and refused acts counted towards no bound, which grew a log by 147 MiB in 3 s.

The root was a saving of ours: one signature vouched for a whole chain, so a leader could sign rival branches without ever
signing twice at one height.

## What was chosen

| Question | Options | Chosen, and why |
|---|---|---|
| How to stop decoys | Doubt a leader whose newest path leaves out an earlier proposal, in ten lines. Or have every block signed | Every block is signed. The ten lines end the censorship and prove nothing, and the brief promises a proof |
| What `ancestors` covers | The epoch's blocks, or the view's | The view's. Every offence that needs it lies within one view, so it starts empty at each view, the upgrade included, and no snapshot has to carry it |
| Where its peaks are kept | In the signing record and the snapshots, or in each header | In each header, at most 14 hashes for a view's 14,000 blocks. The hash covers only the root, so a proof's header is 170 bytes |
| How `lineage` is checked | From the parent's header, or from the opening alone | Votes carry the lineage, so the opening's hash covers all earlier ones. After a general restart nobody may have the parent's header at hand, and no view could have begun |
| How a member rejoins the view's chain | A consistency proof from peers, or following the final blocks that it executes | Following. It needs no message. A member that skips blocks by a state transfer then sits out the view, which is one reason why views still end |
| When waste is counted | When a block is voted for, or when it is executed | When executed. Only execution can judge an act, and the old count was a side effect of a query. The price is two trips more of padding |

A NOTARIZE and a FINALIZE for rival blocks at one height were first called `two_branches`. Seven tests then reported that
offence for a plain double vote, depending on which pair met first. One height is now always `two_blocks`.

## The upgrade

Marks of version 1 name no chain, so a key that loads them counts as having left its view, and keeps its lock. The next
view opens by the ordinary rule, on a block of version 1. The first block on top of such a one ends the epoch. That needs no
flag and no act, and liars cannot repeat it, since it takes a quorum's old votes.

The test's data came from the release itself, killed under load. By luck it is the hard case: three of four members had
locked height 105, and none knew it to be final.

## What the model said

With one chain in a view, the model stopped failing when members may FINALIZE a block that is not notarized. We took that
for a slip in the model, and it was none. Two quorums of such votes share an honest member, so they cannot fork. What the
rule protects is that a lock can be proved and built on. The model now checks that too.
