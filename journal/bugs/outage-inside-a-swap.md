# An outage inside a swap needs a quorum of both committees

**Found by.** A fault run. It is open, and has no cure.

**How it shows.** The power fails after an epoch's last block is final and before its handover is stored. Four of the members that stay
and the newcomer return. They are five of the new committee, and give no service.

**Why no design has a cure.** Suppose that at every moment either any five of the old committee can go on without the swap, or any five of
the new one with it. Then one write, at one node, takes the ledger from the first state to the second. Five old members that lack that node cannot
tell before from after, so after the write both kinds can go on. Take five old members with the leaver, and five new ones with the
newcomer and the writer, that share only two members. Those two lie, and the ledger forks. So there is a state in which some five of each
committee must wait. The window adds no new kind of outage: a set that fails in it would also have failed just before the swap, or just after.

**Checked anew, for five of the old committee** with the leaver among them. They can finish the swap, and are then four of the new seven. To serve they would have to call it off. Name the
stayers 1 to 6, the leaver L and the newcomer N, and let 3 and 4 lie.

1. In the end 3, 4, 5, 6 and N must be able to serve alone, as a quorum of the new committee.
2. If L, 1, 2, 3 and 4 could serve alone at the same moment, a partition would fork the ledger, since the two groups share only the liars.
3. What a group can do depends on its honest members' disks, as the liars can show either group any past of their own. No honest node is in both, so no single write both stops the old group and starts the new.

So before the new quorums may serve, the old ones with L must have given that up, and an outage can fall in between. These ways round it fail:

| Design | Why it fails |
|---|---|
| Add the newcomer first and release the leaver later, as Raft does | Eight seats with two liars need a quorum of six, so five do not serve there either |
| Release the leaver first | Six seats need five, which L is not one of. That is today's wait under another name |
| Call the swap off unless a handover is shown | The two liars hide it, and the ledger forks |
| Count the leaver as one of the f faults | True of a cheat, but f members may lie while any number crash |

Any five that stay end the wait, and so do the old five as soon as any sixth node of either committee returns. `testkit/drills/swap-outage` allows 10 s for the end of such a wait.

**Test.** `LimitsOfOrderingTest.aQuorumOfTheOldCommitteeEndsAnOutageInsideASwap`, which is expected to fail.

**An independent check** found the argument sound. It does not show that the present window is the smallest.

**Another attempt to refute it** looked at the first argument's weak point, that the write may be the leaver's, which no new quorum contains. Then the new quorums
cannot tell before from after, so both kinds could go on before the write, and the same two groups fork. Two ways to shorten the window remain, and neither closes it:

- New members could begin on the last block's finalization, a trip before its certificate. Every verifier would need a second kind of handover.
- A leaver that is a proved cheat is one of the f liars, so the shared members include an honest one. That helps no swap of a crashed member.

**Newcomers that missed the handover** were thought to wait out their quiet start of 12 s. On real processes they do not. Four seats became ten while the six newcomers
were frozen, and all were killed. One old member and the six were started, and all six voted after 1.9 s, since a member that has the handover dials them.
They would wait only if no such member returned.
