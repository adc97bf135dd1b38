# What a crowded restart still costs

**The 10 s are still missed.** Six cores give 60 CPU-seconds in that time, and the 11 processes of `blackout --together` use 106 to 108 until the last bank pays.
All figures are from a virtual machine at a load average of 50 to 270, so times on the clock say little, and work that grows with the outage is overstated.

| CPU-seconds, in two restarts after the changes below | A member | A gateway | A standby |
|---|---|---|---|
| The two compilers | 3.1 to 3.4 | 3.3 to 3.7 | 1.9 to 2.7 |
| Loading, hashing and replay | 2.3 to 2.6 | | 0.4 to 0.5 |
| HTTP's lasting threads | | 2.1 to 2.8 | |
| The main thread | 0.6 | 0.6 | 0.6 |
| The witness | 0.4 to 0.8 | 0.1 to 0.2 | 0.2 to 0.7 |
| **In all** | **10.6 to 10.8** | **9.7 to 10.5** | **5.4 to 6.4** |

Those restarts took 18.6 and 18.9 s. Practice and early class initialisation are off on a shared host, and the heap is touched only after 20 s.

## Changes

They were not timed apart, nor in turn with the old build. The middle column is from one profile of that.

| Change | What it had cost | Afterwards |
|---|---|---|
| The HTTPS context is made without Netty's builder, which tries the JDK out with a key of its own | 0.37 CPU-seconds in every process | Under 0.05 in a member's profile |
| The JDK's TLS gets native AES-GCM and curves. So do letters between banks | About 0.9 in a gateway | Not profiled. Neither was the cost when warm |
| The start command asks nodes only once the gateways serve, for 10 s | Not measured | |

## What failed

The members ran side by side, once, with a few blocks to replay. With no change one took 6.5 CPU-seconds until it had its state.

| Tried | Result |
|---|---|
| The quick compiler alone, with native SHA-256 | The drill took 58.5 s |
| SHA-256 is optimised early, and waited for | The hashing threads took 1.2 to 1.5 against 1.5 |
| That, with later optimising; with later quick compiling | 5.8; 6.3. [The minute after](warm-soon.md) pays for both |
| That, with earlier tenuring and two collector threads | 8.0 against 8.1 and 8.3, with longer replays |

## The unfinished transfers

The drill's callers stop after 90 s and wait 20 more, however long the restarts take. Restarts of 21, 35 and 27 s, the first at 12 s and the second at 42, each after 3 s down, end at 110 s or later.
So the callers had gone before the third was over, and 533,238 is 27 s of their load. That is arithmetic; a run here ended so too, with 260,421 unfinished and no node up to check the books against.

## An opener and a member with no state

We suspected that behind one bank's 11.2 s in `short-chaos`. Such a member declines at once, and in `BlackoutTest` every bank pays within 2 s of the quorum
while two members stay so. The cause of that miss is unknown.

## Left

The compilers take a third, and the gateways and standbys together nearly a third, much of it before there is a quorum.
