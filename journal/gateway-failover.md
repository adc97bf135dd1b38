# Gateways that fail over by themselves

## The problem

A bank hardly noticed a dead leader, but waited 7.5 to 12.7 s for its own dead gateway. A spare needed an operator, answered
no call until then, and the old writer took the bank back when it restarted. The aim was two gateways of which either takes
any call, and a wait of at most 1 s.

Only one may sign, since exactly-once rests on one index. So the other must hand its calls on, and decide when to stop.

## How a call reaches the writer

| Option | Verdict |
|---|---|
| Whichever gateway gets a call takes over | Behind a load balancer that is an opening for every call |
| Both sign on one chain, and the loser retries | The same livelock, one batch at a time |
| An HTTP proxy from the spare to the writer | The least code. But it needs addresses, certificates and a port, the SDK has none of those, and the simulator does not run it. And when that link alone fails, the spare can neither forward nor take over without a fight |
| Signed letters that the members pass on | Chosen. It needs no setting, and two gateways that each reach a quorum share an honest member |

Only the last was built. Its price is that the carriers may lie. A member that sent an old letter again could have a
refused attempt paid, so a letter names the writer's life and a line that the writer drew, and a line delivers each message
once. Letters go through one member, since seven copies of each would cost the members about as much as the batches do.
Only probes go through all.

## When to take over

Heartbeats would make a spare take over while nobody needs it to, and cost every member a steady stream. Instead it acts
only for a waiting caller. A probe twice a second keeps the line open.

A silence may be the spare's own fault. The first design asked the members for their heights to rule that out. A receipt
for the probe itself is better: it travels on the same connection, so a quorum of receipts shows that honest members did
pass the probe on. It also says whether the member still has a writer's connection, which makes a killed writer cost one
round trip and no timeout. A starting gateway asks in the same way, and so takes nothing back.

With a fixed wait of 100 ms, two gateways on starved hosts moved ten banks 66 times in 40 s, with every answer right.
After a blackout on such hosts an opening took 2 to 5 s, and they went on deposing each other for 20 s. Two allowances
were added, each with a scenario of `FailoverTest`:

| Rule | Scenario | Takeovers without it | With it |
|---|---|---|---|
| Wait twice the slowest recent reply, up to 600 ms | 40 pauses of 50 to 400 ms | 8 | 2 |
| Wait twice what the last takeover took, up to 4 s | Batches get through every 3.5 s, eight times | 7 | 4 |

Each is one seed. Neither ends the moves, and no rule can: a writer that stands still for a second must be replaced, and
a starved one looks the same.

A spare that reached no member at first answered every write `pending`, since it might have forwarded the id itself. But
without a quorum writes are to be refused. It now keeps what it has forwarded until its index has it, and refuses the rest.
At first it forgot all beyond 8 MiB, and so could refuse an open id. The excess is now folded into a bit for each id, so its only mistake is a needless `pending`.

## The client

The benchmark first sent every unanswered call to the other gateway after 100 ms of silence. But a slow ledger is silent
too, and would then get everything twice. Now one call scouts, and the rest follow only if it is served first. That costs
one more certificate's time in a failover.

## The backlog

After a 15 s outage, waits over HTTP had been normal only 18 s after the first certificate. The client set a floor under that.
It sent again at twice the bank's own rate and in the order of the refusals, so no ledger could have drained 15 s in
under 7.5. It now sends oldest first within a window that each outcome widens, and holds new transfers behind the old.

## Measurements

Seven members on separate machines in four sites, 60,000 transfers/s over HTTP, one run each, before the two allowances
were added. Only B01's gateway process failed.

| Fault | B01's longest wait | The median bank's p99 |
|---|---|---|
| None, but a killed leader | At most 159 ms | 94 ms |
| Killed, in a run that also lost its leader | 472 ms | 100 ms |
| Frozen | 900 ms | 87 ms |

Both are within 1 s, and miss the goal of 300 ms. In the frozen run the spare began its opening 186 ms after the signal and
was writing at 253 ms. The other 650 ms were not profiled. The suspect is that a spare which has had no calls runs its
HTTP and signing code uncompiled. A cut-off has been timed only in the simulator, where all four kinds of failure cost a
caller at the spare under 350 ms.

`testkit/drills/fail-gateway` with four members, six banks and 10,000/s on twelve cores of a busy machine gave 477 and
170 ms for kills, and 695 and 710 ms for freezes. With seven members and thirty banks those cores were saturated before any
fault, at a calm p99 of 1 to 5 s. Waits then reached 8 s at 20,000/s, and 60 s at 60,000/s before calls scouted. Every
answer was right.

`testkit/drills/backlog`, with three members frozen for 15 s, on the same twelve cores:

| Members, banks, rate | From the first certificate until new transfers had a p99 under 250 ms | Certified meanwhile |
|---|---|---|
| 4, 6, 30,000/s | 2.0 s | 244,000/s |
| The same with the old client | 0.9 s, with the backlog still there | 73,000/s |
| 7, 30, 60,000/s, 15 million accounts | Not within 25 s | 65,000/s |
| 7, 30, 60,000/s, while the machine was oversubscribed fivefold | Not within 25 s | 57,000/s |

The old client looks better by that measure, because its new transfers overtook the old. At its rate the backlog needed
about 10 s more. So the drill now counts until the last slow transfer is done. In the rows of seven members, a similar run
left under one of the twelve cores idle, so the machine is the likely limit. That was not isolated, and the target of 5 s
is not shown at that size.

## On separate machines

The core alone in four sites, 60,000/s over HTTP, one run each with no wrong answer. The largest bank's longest wait:

| Build | Its writer killed, and the leader too | Frozen | No fault |
|---|---|---|---|
| `1b08590` | 472 ms | 900 ms | Not run |
| `6364ade0`, whose spare waits longer for a writer that has been late | 420 ms | **1,154 ms** | 222 ms |

The aim was 1 s. The second row had noisier machines, so it does not show what the longer wait costs. Neither freeze was profiled.

## The cold spare

We sampled the spare for the 1.5 s after its writer was frozen, with six banks at 12,000/s over HTTPS, which is one gateway
machine's share. The suspect was right. Its compilers used 8 CPU-seconds in that time, the HTTP threads 3.8 and the banks'
loops 1.9. What the spare does anyway was warm: TLS records, signatures and the index. What was cold was Netty's HTTP codec,
the routes and JSON.

| Option | Verdict |
|---|---|
| Method profiles in the start-up cache | They hold no code, and [made a start worse](cheap-start.md#each-change-by-itself) |
| Send the spare a share of the real calls | They would take a round trip longer, and a bank's callers are not ours to steer |
| A throwaway ledger inside the gateway | It would warm the writer's loop too, but puts the node's code into every gateway |
| The spare calls a loopback server of its own, whose one route reads transfers and writes outcomes | Chosen. It cannot reach the ledger. It begins only when every bank is a spare on a running ledger, and 10 s later, so that it takes nothing from an outage or its backlog. The runs below had no such delay |

Four members and six banks at 12,000/s over HTTPS, on a 32-core virtual machine with no distance, one run each and no wrong answer. The cut dropped
every packet that the writer's process sent.

| Writer | Spare | Longest wait | Over 40 ms for | Its CPU-seconds in 1.5 s: compilers | HTTP |
|---|---|---|---|---|---|
| Frozen | Cold | 358 ms | 0.7 s | 13.6 | 3.2 |
| Frozen | Rehearsed | 280 ms | 0.4 s | 7.2 | 1.9 |
| Cut off | Rehearsed | 290 ms | 0.4 s | 5.2 | 2.1 |

That machine had cores to spare for the compilers, which hides much of the cold cost. Separate machines were not timed again.

About 200 ms pass before the opening in either case: the benchmark's client waits 100 ms before it tries the spare, and the spare
another 100 for the writer. Across sites two or three certificates come on top, so the goal of 300 ms needs a caller that turns sooner.
A writer is not rehearsed. After an outage its backlog does that at once, and any rehearsal would come out of the same cores.
