# A planned stop reset callers that connected as the port closed

**Found by** our own runs of [planned stops](../planned-stops.md): up to 7 of 32 callers.

**Cause.** The kernel completes handshakes until the close, and then resets those that were not accepted.

**Fix.** The listener is first bound to an interface that does not exist, with `SO_BINDTOIFINDEX`. No new handshake finds it, so callers are refused at once, but its queue and the handshakes under way stay. It closes 150 ms later, once nobody more comes. That needs no privilege from Linux 5.7 on. Other systems still have the race.

**Not chosen.** A socket filter that drops SYNs does the same, but each new caller then waits a second to be refused.

**What is left.** A caller that takes over 150 ms to finish its handshake and speak is cut off, as an idle connection is. Any bounded stop has such a time.

**Cost.** New callers are refused from the start of the stop, where they were served for 50 ms more. An idle server stops 100 ms later.

**Test.** `DrainTest.noCallerGetsIntoTheQueue…`.
