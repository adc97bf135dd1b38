# Three things that the one rule took for an overload

**Found by** a review of [`Headroom`](../headroom.md) against the judges that it replaced, before it was released. Each refused work with 429 that the gateway could have served. No answer was wrong.

## Offers that hang at a payee

**How it showed.** Two payees were down, with over 2,000 offers open between them. The gateway was stopped for 250 ms every two seconds. Of 640 payments to a healthy payee, at 40 a second, 122 were refused. After the fix none was. Each figure is of one run on a crowded machine.

**Cause.** As soon as anything was 50 ms late, every open offer counted as load, even one that had been with its payee for a minute. The old judge's test had a pause of 250 ms beside thinking payees. Its port had 50 ms, and so did not show this.

**Fix.** An offer counts only for as long as its later steps in this process could take. That is the horizon, or six times its first wait if that is longer. In a true overload those waits are long, so it still counts.

**Tests.** `MessageHeadroomTest` has the pause of 250 ms again, and `offersThatHangAtAPayeeTakeNoRoomInAnOverload`. Before the fix the first refused 199 messages, and the second served 9,798 of a possible 12,000.

## A wait behind the connection's own calls

**Cause.** The time that a request lay unread was taken for a queue of the whole process. But a connection's 129th pipelined request is not read until an answer has left, which can take as long as a payee thinks. A busy gateway refused that request, and then counted as behind for all its banks.

**Fix.** That time counts only from when the connection's last answer left.

**Test.** `DoorTest.aWaitBehindItsOwnConnectionsCallsIsNoOverload`.

## A slow ledger

**How it showed.** In the drill `upgrade` on a starved machine, the members' disks hung. For many seconds after they were back, both gateways refused a bank that had at most 256 small calls open. That the following was the cause there is a guess, since a refusal does not say which rule made it.

**Cause.** Waits that stay over 1.5 s used to put only the process behind. They now did so to each bank too, whose least room is under a third of the process's. While the ledger is slow that room cannot grow, and the refused calls keep it in force.

**Fix.** Only the process watches such a pile, as before.

**Test.** `ProcessHeadroomTest.aLightLoadIsNotRefusedBecauseTheLedgerTakesSeconds`, which refused 3,000 of 10,000 calls.
