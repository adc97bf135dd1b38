# On starved cores a bank could take all of the socket threads

**Found by** the drill `greedy-clients`, on cores that other work kept at a load average of 95 to 200.

**How it showed.** Beside another bank's flood of requests, the p99 rose from 90 to 4,474 ms. In a second run the socket threads were runnable for over 90% of the time and ran for about 20%.

**Cause.** A bank may take half of a thread's time, but a step was charged 2 ms at most, so that nobody pays for a pause of the whole thread. Waiting for a core looks like such a pause. A thread that got a fifth of a core never used up the share.

**Fix.** Pauses that fall on one party within 100 ms of each other are charged to it, up to 50 ms each.

**Test.** `ThreadShareTest`. That case of the drill then had 39 ms in calm and 68 ms beside the flood. The load average had fallen to 60, so one run does not show how much of that is the fix.

**Cost.** A busy bank on a starved host is read more slowly, unless its process serves no other.

**The drill still fails.** A whole run after the fix, at a load average of about 40, had no failed payment or health check. Thirteen cases kept within twice the calm p99. `many-elements` had 19.1 and 38.3 ms,
and `waiting-headers` 23.1 and 48.2 ms. Calm spans ranged from 18 to 39 ms, so that run cannot tell the product from the machine. But `large-bodies` and `flood-with-token` were near the limit too, and all four make much
garbage or work, so a real cost of nearly twice is likely. It has not been run on quiet cores.
