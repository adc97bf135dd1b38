# A planned stop passes the turn on

**Problem.** SIGTERM was a crash. A leader's stop ended a view, and 32 of 32 callers of a gateway lost their call. A rolling upgrade
does both to every process, beside members that run 3.0.0, so no new message could be used.

## The member

The simulator, four sites 10 ms apart, 250 transfers/s, one seed each: what the leader's end adds to the longest wait.

| Option | Four members | Seven |
|---|---|---|
| Just end, as before | 60 ms | 47 ms |
| Ask to be skipped, name the successor in the next block, and vote until that is final (chosen) | 1 ms | 1 ms |

Resigning with the doubt `resigned` was rejected on paper: it ends the view too, and saves only the detection. The chosen way uses a
heartbeat's skip bit and an early end of a turn, which voters always accepted, so no voting rule or model changed. Leaving takes 110 to 320 ms.
Members that do not lead leave in the same way, or the turn could reach one just as it ends.

A window of zero in the heartbeat would also keep the turn away. But others read that as "left out", and end any view older than 55 s.

**A wrong guess** was that no view would then end in a whole rolling restart. A restarted member has lost the view's chain, and votes only in the
next view. Among four, the next stop so takes the quorum away. That ended the view twice in one run, since the new view fell to the stopped member: a wait of 158 ms against
a calm 44. A leaver now adds its doubt when f others need another view, and stays until that has begun. Those waits are 90 to 99 ms. Among seven, no stop added any.

**Not built:** a longer grace for the seat after a planned stop. A restart has 6 s already, and `down` must still free a seat.

## The gateway

It fails `/health`, passes its banks on while its port is open, and then drains. At 1.2 s it closes its banks, so that open writes get
their own `pending`. `down` stops gateways before nodes, or their last calls would have no ledger to finish on.

Closing the port at once lost 25 and 20 of 32 callers in two runs of four. Callers that one block has answered reconnect together, and the kernel resets those that it still
holds. So the port stays open for 50 ms, without deferred accepts, and then closes in a gap of 2 ms. Six runs then lost 0, 0, 0, 0, 1 and 7: a caller can still connect just as it closes.
We thought that the socket API could not cure that. [It can](bugs/stop-resets-a-caller.md).

With a spare and 16 callers on kept connections, on a busy machine, three stops took 0.5 to 0.9 s and cut no call. The longest waits were 0.21 to 0.40 s, against 0.09 to 0.15 before each.
A kill cut all 16, and its longest wait was 0.47 s.

Nothing is flushed or closed for the data's sake, so a stop that runs out of time is merely the crash that it used to be.

**Tests.** `PlannedStopTest`, and `OrdinaryHostsTest` on real processes.
