# An `own_floor` read fell below the same gateway's answer

**Found by** two model-run tests: of the gateways, and of clients' records.

**How it showed.** With no fault, a transfer was `applied` at height 29, and the next balance at that gateway was of 28. It took an early answer, or a spare.

**Cause.** Such a read was raised only to the newest COMMIT certificate that the gateway held. The simulator's checker held it to `min_height` alone.

**Fix.** `Floor.above`, through which every read passes, raises it to the highest height that any caller may have been given. That holds without a quorum too. Doing so only while there is a quorum was not chosen, since the promise has no such condition. A gateway that has just started asks a quorum once, unless its own start batch has shown it the present. With no quorum it goes by the certificates on its disk.

**What cannot be cured.** A gateway that starts on an empty or old disk, and hears no quorum, has nothing to tell it of its earlier answers. A power loss can also take back the newest COMMIT certificate, which is written without a sync. That could be cured by a sync before every answer, which was not tried. `OwnFloorTest.norDoesOneThatLostPower` is expected to fail.

**Cost.** A read just after an early answer waits for that block's COMMITs. If those are lost with the quorum, the feed at that gateway gets 503, where it gave an older page.

**Test.** `OwnFloorTest.noKindOfReadIsBelow…` and `…DoesNotGoBelowItsLastLifesAnswers`. The checker now holds each gateway to its own answers. Two cases had expected the balance from before an early answer. One now expects the later one, and the other reads at the spare, which gave no such answer.
