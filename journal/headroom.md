# One rule admits work

## The problem

Eight judges could hold or refuse a payment, each in a unit of its own: `Backlog` twice, `Flood` with `Neighbours`, `Workload`, `SlowStart`, `Lag`, `PayeePace` and `BacklogLimit`. None saw a queue in the sockets, and payments by message collapsed in an overload.

## The rule

`Headroom` keeps `Backlog`'s idea, since [a rule by age](overload.md) takes a change of leader for an overload. Its unit is the transfer in an array. A request costs 4 more, a body costs by its bytes and copies, and a message of 2 KB costs about 25. `Bounds` has the numbers of each use.

| Use | Least | Burst | Ceiling with no rate | Patience, ms | Horizon, ms |
|---|---|---|---|---|---|
| A bank's writes | 1,250 | 20,000 | None | 250 | 400 |
| A process's writes | 4,000 | 7,500 a core, up to four | 40,000 a core | 250 | 800 |
| A bank's messages | 32 messages | 2,000 messages | None | 50 | 300 |
| A process's messages | 160 messages | 2,000 messages | 1,600 messages a core | 50 | 300 |
| A gateway's queue | A hundredth of it | 0 | None | 1,000 | 1,000 |
| A payee | 1 offer | 0 | 16 offers | 1,500 | 1,500 |
| Arrays that waited for an opening | 0 | None | 1 array | 3,000 | 1,500 |

Those for writes and the queue come from the old judges. The others were set against the unit tests and the simulator. The simulator runs the uses for the queue and the payee. It has no HTTP, so the others run only on the tests' own clocks.

## The other tuned numbers

The manual describes these without their numbers, which are no promise.

| What | Number |
|---|---|
| What a calm gateway may have open | Three seconds of its best recent rate |
| What it keeps open while it is behind | What it finishes in half a second to a second |
| When it takes bursts again | After two seconds with no refusal |
| A payee that is sent all its offers | One that says nothing for a second, or answers far out of order |
| Open offers to a payee that is late | 2,000 |
| A payee whose gateways are behind with their letters | By a second |
| A flood, and the rate to which it is held | Over 600,000 transfers a second, and 40,000 |
| An array that waits for its bank to open | One of over 16 KiB, in a process's first 15 s. It gets 503 after 1.5 s without a quorum |
| The wait of a request whose caller has closed its side | 250 ms |
| Final statuses that a process remembers for resends | 32,768 |

For example, a gateway certifies 50,000 transfers a second and is sent 150,000. It accepts everything for about two seconds, until three seconds' worth is waiting. From then on it accepts about as much as it certifies, and an accepted transfer waits for about half a second.

Each kind of work counts against the heap's budget as follows.

| Work | Counts | Until |
|---|---|---|
| A request | 5 times its body, 17 times for a message, and 21 times for a pacs.008 | Its answer has left |
| Each transaction of those | 1 to 6 KB, or up to 12 KB if it is flagged as a duplicate. A pacs.008's weight includes 12 times its body for this | The same |
| An accepted operation | 200 bytes | It is indexed, whether or not its caller waits |
| An offer or return that this bank sends | 3 times its text, and 4 KiB | It has ended |
| Other banks' offers and messages | Apart, within an eighth of the heap | They have ended, or been acknowledged |
| Ended offers and their outcomes | Within a quarter of that eighth, or 512 KiB a bank | Newer ones need the room. Credits are then read from the feed again |
| A page of the feed | 200 bytes an entry | It has left |
| A statement or report | 1 MiB, or 14 MiB beyond 2,048 entries | It has left |

## What could not become that rule

| Part | Why it stays |
|---|---|
| `FloodLimit`, a fixed rate | A flood that is served at the full rate slows its neighbours, however short its queue is. [A window of 1,000 operations still doubled their p99](beside-a-flood.md). The pace no longer rises, so a flooder on a large machine gets 40,000 a second, where it could reach 400,000 |
| `PayeeQueue`'s question whether a payee works in turn | A payee that thinks for 5 s about everything at once is no queue. The class says which offers count, and `Headroom` gives their room |
| `OpeningGate` | Whether a bank is open is no question of load. `Headroom` paces what has waited |

An idle warm process no longer has four times a cold one's ceiling. It earns more only by its recent rate.

## What failed

- **A permit from the head to the shard's first step.** The queue was in the sockets, so nothing was ever refused, and a gateway on two crowded cores certified nothing. The kernel's `TCP_INFO` now tells how long a request lay unread, and that time counts as a queue.
- **Ending a message's permit at its first step.** That step displaces the later ones, so its rate is well above the capacity, and too much got in. In the warm run below 10,534 offers ran out. A permit now lasts to the answer. Only its first step is timed, and the rest counts only while something is late.
- **Letting a bank that cannot pay pass by the process's room,** as `Workload` did. In `crowded-gateway` starved banks lost sight of the quorum, so their arrays passed and took the whole core. The drill failed in two runs of two, with medians of 2.2 to 3.8 s. Such writes now count while the process is behind. It then passed, in one run on a crowded machine, with medians of 0.6 to 1.2 s.
- A payee's patience of 1 s starved one that polls once a second.
- Growth only for waits under nine tenths of the horizon starved a ledger that takes 0.9 s. The horizons were shortened in its place.

Three more mistakes [were found in review](bugs/overloads-that-were-none.md).

## Measurements

These are single runs on a 32-core AMD EPYC virtual machine, **before the second and third cure above.** The gateway had four cores and eight banks, and was both payer and payee. Three clusters ran side by side.

| Messages certified a second, in spans of 4 s | `Lag` and `PayeePace` | `Headroom` |
|---|---|---|
| Rising from 1,000 to 11,000, the last four spans | 205, 0, 0, 0 | 1,280, 1,400, 1,440, 1,270 |
| 4,320 at a new process, the first 32 s | 0 to 218 | 2 to 787, rising |
| 4,320 again after 12 s of calm, the last four spans | 564, 0, 2, 3 | 1,558, 1,685, 1,796, 1,696 |

A second cluster rose from 720 to 4,320 after 32 s. It dipped to 613, and then served 1,651 to 1,924.

The process was still compiling after a minute, so these runs give no capacity, and **the 80% has not been shown.** In its first 20 s it carried under 800 a second, so it rightly refused some of 1,000. `message-overload` therefore warms up for a minute. It judges the new process from its first second too.

`quiet-bank` passed on that build: beside the flood, the p99 went from 10.1 to 12.1 ms. `overload --via http` was still writing its requests when its 200 s were up, and has no result.

### A steep overload of two cores

**The gateway collapsed.** This is one run of the cluster of `message-overload` with `--gateway-cores 2`, on build f19d41ab and an otherwise idle machine of the same kind. Its schedule was shorter than the drill's, and began at a new process.

| Offered a second | For, s | Certified in each second |
|---|---|---|
| 6,000 | 25 | None for 4 s, 515 at best, and 1 to 93 in the last 13 s |
| 500 | 6 | 68 to 227, rising |
| 1,000, 1,500, 2,200 and 3,000 | 4 each | 203 to 293 in the first two, and down to 59 in the last |
| 6,000 | 20 | 4 to 104 |
| 500 | 6 | 9 to 138 |

There were 274,641 refusals with 429, and 80,118 calls got no answer in time. Of the offers, 434 ended in `payee_silent` and 3,327 in `too_late_to_ask`. No answer was wrong. The benchmark's resends went on through the light spans.

The capacity of two cores was not found, so 6,000 may be far more than three times it. Still, the more was offered the less was certified, so **the 80% is not met at this load, and an overload can still feed itself.** The drill itself has not been run to its end.

The cause was not measured. A guess is that refusals take the cores: a refused message is read whole, summed, and parsed up to its first element, and each unanswered call brings a new connection. The build had [the three later cures](bugs/overloads-that-were-none.md), of which two admit more, and was not compared with one that lacks them.

### Where the collapse came from

Profiles of that gateway at 6,000 a second showed four things. They were taken on two cores of their own, while the nodes and the benchmark shared a crowded machine.

`up` counts the cluster's six processes against the gateway's two cores, so it gets the sandbox's flags: the quick compiler alone, the serial collector and **one socket thread**. All figures here are of such a gateway. That thread was full, so polls and verdicts waited behind refusals.

| Cause | Cure | Its gain by itself |
|---|---|---|
| A refusal was thrown, and each stage of its future recorded a stack trace. A parser was made to tell a payment from a verdict | The answer is a constant, and the bytes are searched | Those parts were a fifth of the socket thread's samples, and are gone. A refusal still took about 90 µs |
| Decoding the head, routing and encoding the answer were about half of the rest | `RepeatedRefusal`: a connection that gets the same head again asks only the door and the handler's test of the body | Offered 6,000 a second for 30 s, a new gateway certified 103 and 86 a second with it, and 9 and 11 without. At a seventh of that load it made no difference |
| The lobby closed new connections whose requests were unread. It allowed for rounds of 4,096 sockets, and a gateway's have 4. Each caller dialled again, and drove out the next | It also waits for three times the sockets' lag | A cold start at 3,000 a second left 17,000 to 20,000 calls unanswered in four runs, and none in any since |
| The queue in the sockets was reckoned by the rate of finishing, which is tiny in a cold process. So it stayed calm for 6 s, with every request 1.5 s late | That queue is reckoned by the rate of arrival | In the unit test, it refuses at a lag of 1.65 s in place of 2.4. Not timed on processes |

These were tried and not kept.

| Option | Result |
|---|---|
| More patience and a longer horizon, taking turns every 6 s in one run | 676 a second as it is, 763 with 200 and 800 ms, and 791 with 400 and 1,500. The spans ranged over 300 or more, and waits were two and four times as long |
| Four times the least room, in the same run | 701 a second |
| A young heap of 128 MB in place of 32 | The collector's thread fell from about 0.13 cores to 0.07. The rate rose by 5 to 30% in four pairs of runs. It would add 100 MB to every sandbox, so it is left open |
| Two socket threads | No better in any of four pairs, and a quarter worse in one |

### The drill on two cores

[Later runs](three-times-the-load.md) found two more causes.

**The 80% is still not shown.** No answer was wrong in any run.

| Machine | Build | Capacity found | Cold | Warm | The light load of 300 a second |
|---|---|---|---|---|---|
| 32 cores at a load of 45 to 80 | Before `RepeatedRefusal` | 1,156 | 39% | 51% | Served |
| 32 other cores, with these three runs side by side | All cures | 281 | 90% | 124% | Served |
| | | 264 | 100% | 141% | 2,743 refusals, so the drill failed |
| | | 279 | 102% | 135% | 1,989 refusals, so the drill failed |

The last three shares prove little. The clusters crowded one another, and the host withheld a tenth of the CPU time. Even the light load was about the capacity, so the drill took the rate of an overload for that, and the warm process beat it. Against the warm overload's own rate, the cold one certified about three quarters.
Why that machine's capacity was a quarter of the first's is not known. Its build also had the record of payments.

A gateway with the flags of a real host of two cores was not drilled. With the optimising compiler switched on, that took 0.6 to 0.8 cores for the whole first minute, so its cold share is likely to be lower.

### Other checks

These were single runs with four members on a crowded machine.

- Seeds 7 to 227 of the simulator's overload plot passed, 16 in all, before those cures.
- None of 23,398 refused payments was offered to its payee, and 300 of them that were looked up were unknown to the ledger.
- No permit was left in the heap after closed, reset and half-sent calls, malformed bodies, time-outs, an overload or an outage of 12 s.
- A killed leader had nothing refused, at 100 messages, 100 single transfers and five arrays of 500 a second.
- The only standby was killed and started again three times under 60 to 80 messages a second. Once, about a quarter of 22 s of payments got `too_many_offers`, and others waited 6 s. The other two times all were paid. The cause is unknown.
