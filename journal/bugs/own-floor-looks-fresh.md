# An `own_floor` read looked fresh, and was not

**How it showed.** On real processes, a gateway that started in an outage on an old copy of its folder gave a balance at height 88, after it had given one at 98. And a gateway that was cut off
said "this bank has not used the id" as of height 33, for an id that its twin had paid at 35.

**Cause.** With no quorum, a gateway that had just started went by the heights on its disk, which cannot show that it is old. And a lookup took the caller's height as enough for "unused",
although a caller that asks about an id is the one who has not heard its outcome.

**Cure.** After a start, a read at the caller's floor waits until a quorum has answered or a batch of this life is certified. Either is above all that an earlier life can have said. A lookup that
finds nothing is made again at a height that a quorum confirms, and so is the API's lookup of a hold. With no quorum both get 503.

| Not chosen | Why |
|---|---|
| Promising only `min_height` | It is a weaker promise |
| Noting the folder's inode, to tell a copy | A snapshot of the volume or the machine keeps it |
| Serving a known outcome at once after a start | Its `as_of` could go back. A resend gives the outcome with no `as_of` |

**Cost.** A gateway that starts in an outage serves no read. An `own_floor` lookup of an unused id takes a poll more. `AnswerGate` no longer protects a read of this release, and is
still needed by a gateway that goes back to 5.0.0.

**Test.** `OwnFloorTest.norDoesOneThatStartsOnANewDiskInTheOutage` and `aGatewayThatIsCutOffCallsNoIdUnusedThatTheOtherHasPaid` failed before.

## A second attempt

The limit at a start stands. The gateway could ask its twin for a floor, but the twin may be down or have started too. It could ask fewer nodes than a quorum, but the only honest holders of its last answer may be the others.
Storing each floor at a fixed node before answering would let that node serve it, and make every read depend on that node. A counter in a hardware token would tell an old folder from a new one, but few gateways have one.
