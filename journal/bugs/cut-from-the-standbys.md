# A bank that reached no standby got no messages

**Found by** model-run tests of messages and of clients' records.

**How it showed.** One bank's gateways were cut off from the standbys alone. They paid transfers, and every offer to or from them ended in `AB05`.

**Cause.** Each gateway chose between standbys and members by what it could reach itself, and no relay passes a parcel to another.

**Fix.** Every gateway that uses messages listens at all members too. A call for a bank's cards also goes through a member once a letter has stood for 400 ms.
A line whose frames are lost twice tries members and standbys in turn (`Way`), and tries a standby again every 5 s. That also serves when every standby lies.

**Not chosen.** Listening at a few members only, since a cut can take just those.

**Cost.** Two small messages a second between each such gateway and each member. On a detour, one frame in 5 s waits 250 ms.

**Test.** `PostTest.membersRelayForOneBankThatReachesNoStandbyAndOnlyForAsLong` and `membersRelayIfEveryStandbyLies`.
