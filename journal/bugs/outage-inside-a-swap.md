# An outage inside a swap needs a quorum of both committees

**Found by.** A fault run. It is open, and has no cure.

**How it shows.** The power fails after an epoch's last block is final and before its handover is stored. Four of the members that stay
and the newcomer return. They are five of the new committee, and give no service.

**Why no design has a cure.** Suppose that at every moment either any five of the old committee can go on without the swap, or any five of
the new one with it. Then one write, at one node, takes the ledger from the first state to the second. Five old members that lack that node cannot
tell before from after, so after the write both kinds can go on. Take five old members with the leaver, and five new ones with the
newcomer and the writer, that share only two members. Those two lie, and the ledger forks. So there is a state in which some five of each
committee must wait. The window adds no new kind of outage: a set that fails in it would also have failed just before the swap, or just after.

**Test.** `KnownStopsTest.aQuorumOfTheNewCommitteeResumesAfterAnOutageInsideASwap`, which is expected to fail.

**An independent check** found the argument sound. It does not show that the present window is the smallest.
