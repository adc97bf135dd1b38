# A bank once waited 14.7 s in a rolling upgrade

**How it showed.** `testkit/drills/upgrade`, at 500 payments a second from 4.0.0 to a build near 5.0.0, failed once in CI on eight cores. Its longest wait is usually 2.2 to 2.4 s. Nothing else of that run survives, so its cause cannot be proved.

**What can add up to it.** The drill's callers ask for `timeout_ms=2000`, give a socket 10 s, and pause 10 ms longer at each try.

| Sum | Verdict |
|---|---|
| One timeout of 2 s and a second try | The size of the usual longest wait |
| A silent socket's 10 s, two timeouts and a last try | Possible, but not seen |
| Seven timeouts, 0.27 s of pauses and a last try | Fits any gateway that is slow for 14 s, and so names no cause |
| Two abandoned claims of 7 s | Ruled out: the drill sends no return |
| A node's quiet start of 12 s and a timeout | Not seen. Members dial each other meanwhile |
| A gateway's slow start of 15 s | Ruled out: it holds only bodies of 16 KiB or more, for half of their timeout |
| A spare's patience, which is under 8 s while the members answer promptly | Too short by itself |

**What was seen.** One run from 4.0.0 to 5.0.0, on four cores of a machine with three times as much work as cores, had a wait of 37.6 s. Every answer was right. In the eight steps that replaced or killed a member, no wait passed 5.7 s. The two steps that stopped the writer's process had waits of 37.6 and 24.6 s, at all five banks alike.

In the longest, the writer stopped 8 s after its spare had begun to listen. That one was stopped in turn, and the next took over 9 s after its own start. This takeover took under a second, and the members reported stages of about 100 ms. So neither the ledger nor the failover was stuck. The gateways were cold: they answered 429 `overloaded` and `PDNG`, up to 7.8 s after a call whose timeout was 2 s.

**The likely cause** is the same. [The manual](../../docs/upgrading.md) says to let a spare warm up for half a minute before its writer is replaced. The drill's small size, which CI runs, does not wait. All banks then move to code that has yet to be compiled, and on busy cores their resends come faster than it serves them. In the same run the first calls to a cold 4.0.0 waited 13 s, with no upgrade at all.

**It takes no upgrade.** A second run, as starved, had 5.0.0 alone, and stopped the writer's process six times. By turns the spare had just started, or had had half a minute.

| The spare | Longest wait in each stop |
|---|---|
| Had just started | 3.5, 3.5 and 19.9 s |
| Had had 30 s | 3.2, 3.5 and 1.1 s |

That fits a rare long wait among short ones, but three stops of each kind do not show that warming up prevents it. The first calls of that run, to a cluster that was cold throughout, waited 41 s. A third run, of today's drill on eight busy cores, failed before its first upgrade, because a cold 5.0.0 answered a single transfer with 429.

**What changed.** The drill now prints its longest wait's bank, call and step, every attempt with its answer, and what the processes logged meanwhile. Its limit is as it was.

Once the drill also made offers, a cold 5.0.0 on eight busy cores needed about 25 s to catch up with the load, where the drill gave it 5. One run then failed with 465 of 4,528 offers lapsed and a wait of 17 s, from before
anything was upgraded. So the first step now lasts until the old build has served the full load promptly for 3 s, and the load pauses in that step while calls are late. Its lapses are left out, as its waits always were. From the second step on nothing has changed.

**Still open.** A cold gateway on starved cores keeps banks waiting. The simulator has no compiler to wait for, so this was not tried there.
