# A steep overload outlasts its cause

**Found by** `testkit/drills/overload` and the simulator. It is open. [The earlier work](overload.md) has the cures so far.

**How it shows.** Thirty banks with full windows are not served 5 s after the overload has ended.

**Cause,** from counting the gateways' queues each second in seed 37. Within the first second the gateways sign 900 batches, before any of them can know of an
overload. That ledger, with its starved members, certifies about 50 a second. Behind them 15,000 transfers are queued, which refill the windows for the next fourteen seconds.
A signed batch cannot be shed, and a queued transfer is not.

**To try.** A window that starts small and grows with what is certified, and refusing what has been queued unsigned for over a second. Neither was built: the first changes
how every burst is served, and there was no time to measure that.

**Test.** `KnownStopsTest.aSteepOverloadFromThirtyBanksEndsWhenItsCauseDoes`.

**Two drills that fail for lack of CPU.** `testkit/drills/maintenance` on eight cores had 57,486 of 7.2 million transfers refused as `overloaded`, in one run. All of those
came in the first nine seconds of the load, when every JVM was cold, and all were applied on retry. Its longest wait was 55 s, which was not traced.
`testkit/drills/backlog` was not run again. It offered 60,000/s to cores that certified 65,000/s, so its backlog needs three minutes.
