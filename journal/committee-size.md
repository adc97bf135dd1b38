# Changing the committee's size

## The problem

Only a restart ceremony could take a committee from 7 seats to 13, and that stops the ledger.

## The options

| Design | Why not, or why |
|---|---|
| The proposal names the newcomers and seats them | Approvals take days. Seven seats that become thirteen need two newcomers for every quorum, so five that are down by then would stop the ledger |
| The proposal also carries their attestations | They last 4 s, so `enact` would have to gather them from other banks' nodes |
| One seat at a time | A committee of 8 or 9 has no place in the quorums, the openings or their models |
| A parameter `seats` | It would need a value for "as founded", and would undo a ceremony's choice of another size |
| **The banks order a size, and the members carry it out** | Chosen. It reuses a swap's attestations, and changes no stored format |

A handover already named a whole committee, and both verifiers already counted each certificate by its own. So neither changed.
The model breaks if a certificate is counted by the smaller of the two committees, in either direction. New vectors hold both verifiers to that.

At first the newcomers and a quorum of the next committee attested, as for a swap. That [could stop the ledger](bugs/resize-stops-the-ledger.md), so members now sign the very seats. The act may not both seat and release, or a lying leader could use an order to evict members of whom nobody complains.

## What it costs

Nothing while no order is open. While one is, each member and standby tells the others how it is every 300 ms. In the simulator, on the national sites at
1,000 transfers/s, growing from 7 to 13 had a longest wait of 171 ms against 85 before, and the six newcomers voted 30 to 110 ms after the
first member did. A first run showed four of them 300 ms late, which was only the simulator's small replies.

600 seeds of the plot `seats` made 1,883 changes of size, 1,040 of them under faults, and broke no promise.
