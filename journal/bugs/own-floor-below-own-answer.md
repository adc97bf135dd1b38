# An `own_floor` read fell below the same gateway's answer

**Found by** two model-run tests: of the gateways, and of clients' records.

**How it showed.** With no fault, a transfer was `applied` at height 29, and the next balance at that gateway was of 28. It took an early answer, or a spare.

**Cause.** Such a read was raised only to the newest COMMIT certificate that the gateway held. The simulator's checker held it to `min_height` alone.

**Fix.** `Floor.above`, through which every read passes, raises it to the highest height that any caller may have been given. That holds without a quorum too. Doing so only while there is a quorum was not chosen, since the promise has no such condition. A gateway that has just started asks a quorum once, unless its own start batch has shown it the present. With no quorum it goes by the certificates on its disk.

**After a power loss.** The first fix missed that the newest COMMIT certificate is written without a sync, and that a spare has no certificate for its writer's answers. Now every answer passes `AnswerGate`, which holds it until the file `early` has a synced height that covers it. That is 16 bytes at the end of two slots in turn, where 4.0.0 does not look. It rides on the sync of an early certificate, and the banks of a process share it. If the sync fails, the gateway stops and the answer is `pending`.

Storing a height ahead, as a lease, would spare most syncs. It was not chosen: after a crash in an outage no node could prove that height.

**The inbox.** A model-run record of clients' calls then found a balance below a credit that the same gateway's inbox had told. Messages read the feed in the background, which raised no floor. Now each entry that they read does, and passes the gate first (`norBelowAnEntryOfWhichTheInboxMayHaveTold`).

**A disk that hangs.** Take a gateway that crashes now, and one whose disk hangs now and that answers on before it crashes. With no quorum both start on the same bytes and hear the same lagging standby. The first must serve, so the second does. So one of three things must go: answers during a hang, reads after a crash in an outage, or a true floor. The second fix gave up the last, by letting answers pass after one second. The gate now gives up the first. A call ends at its own deadline, as `pending` or 503, health says `stalled` after 2 s, and the writer still serves its spare, which answers from its own disk.

**A wiped or rolled-back disk** starts on the same bytes as one that gave no later answers. So [neither now serves](own-floor-looks-fresh.md) before a quorum has answered.

**Cost.** A read just after an early answer waits for that block's COMMITs. If those are lost with the quorum, the feed at that gateway gets 503, where it gave an older page. A read at a new height, an answer from a COMMIT certificate and a spare's answer each wait for one sync, or two if one is under way. An early answer waits no longer. A bank with no spare gets no outcomes while its gateway's disk hangs, where 4.0.0 answered until its index was full.

**Test.** `OwnFloorTest.noKindOfReadIsBelow…`, `…DoesNotGoBelowItsLastLifesAnswers`, `norDoesOneThatLostPower` and the three cases after it. The checker now holds each gateway to its own answers. Two cases had expected the balance from before an early answer. One now expects the later one, and the other reads at the spare, which gave no such answer.
