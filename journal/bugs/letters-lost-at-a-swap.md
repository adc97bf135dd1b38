# A standby that took a seat dropped the letters that it was carrying

**How it showed.** In the drill `sites --via messages --fault kill`, the longest waits were 0.9 to 1.7 s, where the drill allows 1 s.
They came [with the swap](../figures-of-6.0.0-on-machines.md#payments-by-message), 6.2 s after the kill, and not with the kill.

**Cause.** A node that had just taken a seat relayed nothing for 3 s, so as to keep its cores for ordering. It told nobody. Its connections stayed open, and gateways took it for a live relay until it had been silent for 1.2 to 1.7 s.
So a line learnt of the change only by losing a frame, which cost 250 ms of patience and up to 50 ms more for the next tick. One question could pay that twice. A standby that fell behind the ledger dropped letters in the same way.

The other suspects were the feed's source, cards that are learnt anew and verdicts that are taken for stale. None was needed to explain the simulator's waits, and none was changed.

**Cure.** A standby now gives notice. When its duty ends it stops answering calls to listen, and carries on for 3 s at a standby's rate. Every gateway has left it by then, and one of the preview does so too, since no message changed.
A gateway of this release also leaves as soon as its roster shows the standby seated. A member reads a bank at 8 MiB a second, which the largest bank could otherwise exceed in those seconds.

| In the simulator, with sites 10 ms apart | Before | With the notice |
|---|---|---|
| The slowest question and reply between six banks, for three victims | 522, 305 and 522 ms | Under 100 ms in each |
| The longest wait of a payment at the swap, where a calm second has 107 ms | 416 ms | 130 ms, with the early leaving too |

Two other cures were weighed and not built. A message that says "I have stopped" would still lose the frames that are on their way, and the preview could not read it. Less patience would repeat frames whenever a gateway is busy.

**The price.** A new member carries letters until gateways have seen the new roster, and for the preview's gateways up to 1.7 s. A strained member still stops without notice, at the next call to listen.

**Tests.** `PostTest.noLetterWaitsWhenItsRelayTakesASeat` and `MessagesAtASwapTest` count simulated time, and both failed before the cure.
`PostOfficeTest` had a test that demanded the drop. Three replace it: a seated standby and one that is behind each carry through the notice and answer nobody, and a strained member carries nothing.
