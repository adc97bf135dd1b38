# Why messages collapsed at 20,000 a second

## The questions for separate machines

One machine of 32 cores is full at 10,000 messages a second, so it cannot show a limit that is not CPU.

1. At 20,000 a second on 15 machines, in which stage do payments wait, and which loop or window is full?
2. With four cores that nothing else uses, and the load on another machine, how much of its capacity does a gateway certify at three times that load? Do 20,000 a second hold once a standing queue counts as an overload?
3. Does the whole deployment still serve its capacity when it is offered twice that? Does a gateway that starts under an overload?
4. Does a burst of files on top collapse it? What are the figures of the last build, and does 10,000 a second hold on a second set of machines?

All machines were shared virtual ones of 8 cores, with 20 ms between sites and TLS. Each set of them was new, and their speeds differ. Traffic passes tunnels that use the machines' own cores.
A build with probes timed each loop's turns, and each stage of one payment in 128. Every figure is of one run, and no answer was wrong in any.

## What the trace showed

**The cores were not idle.** [The earlier runs](national-wait.md#payments-by-message-on-the-same-machines) counted only the gateway. With the benchmark, the tunnels and other tenants, the largest bank's machine had under one core left.
And no *thread* was busy only because loops move between the pool's threads. The four loops of the sockets were each 99% busy.

The load first passes the capacity while the code is cold. Two things then kept it there.

| Cause | The numbers at the largest bank |
|---|---|
| **Nothing was refused.** A calm gateway allowed three seconds of its best rate, which is 15,000 messages. Its caller had 8,000 connections, so the queue stood and never grew that far | Requests lay unread for 445 ms on average, and 2,900 a second came too late to be offered |
| **Each poll and verdict stood in that queue.** So the inbox gave one page a second, of at most 2,000 entries, where 5,000 offers and 5,000 outcomes came | Offers waited 6 s in the inbox, and credits 44 s. Each offer that ran out cost a cancel and two receipts |

The letters' windows, the relays and the convoy were not the limit. Letters took 20 to 50 ms throughout.

## What was changed

| Change | Its gain |
|---|---|
| More than a burst of messages that waits over 100 ms for a whole second is an overload, unless that wait is shrinking. A large file's own time is left out. No stall of the ledger lengthens this wait, so it needs no allowance for one | At 9,000 a second on four cores, the old rule refused nothing and fell to 263 a second. The new one served about 3,000. That run also had the next change |
| A refusal that a connection repeats by itself counts towards [the beat](beat.md). A steep overload had ended it | Not measured by itself |
| The mean wait spans 100 ms of work. It had spanned 16 calls, so one prompt socket thread hid the others | Shown only in `MessageHeadroomTest` |
| `bench` keeps one poll open for each 2,000 offers a second, as the manual now advises | With the first two, 20,000 a second went from 10,027 served to 19,192. A run with one poll served 11,738, but two gateways' machines lost 3 cores each, so it decides nothing |
| Once offers have run out at a payee that is still answering, further ones wait for room, whatever its pauses. A gateway that is short of CPU answers in bursts over a second apart, and had been taken for one that thinks about everything at once | `SwampedPayeeTest` shows it. With 40,000 lines on top of 10,000 payments, 11,400 a second were served before and 22,800 after, and `payee_silent` fell from 120,471 to 34,265. But the second set of machines was much quieter |

Offered 45,000 single payments a second, the deployment served 21,803.

Two options gave no gain that showed through the noise: four socket loops on four cores in place of two, and a patience of 100 ms with a horizon of 500. With the latter, requests lay unread for 264 ms, against 91.

## No payee missed an outcome for good

The rejections that payees had not heard of were most likely still in their inboxes, behind 40 s of credits, when the benchmark stopped. A hint that is dropped is made up for, since an overdue offer is asked about until it ends.
A collapse on one machine had 69,070 time-outs, about 1,100 of them after an offer. With `--drain 200`, its payees heard of every one. None was left in the runs of the last table either.

## Three times the capacity

The gateway had four cores of its own machine, eight banks, and both sides of each payment.

| Process | Offered | Served | The most that it had served |
|---|---|---|---|
| Warm, the old rule | 9,000 | 263 after 24 s, and falling | About 4,000 |
| Warm, two machines | 9,000 | 3,060 and 3,010 | 2,500 and 3,000, while other tenants took 2 to 3 cores |
| Warm, two other machines | 11,000 | 1,690 and 2,200 | 1,900 and 2,500, likewise disturbed |
| Cold, the first minute | 11,000 | 1,580 on average: under 250 for 20 s, and 2,500 to 3,200 after 36 s | Not found |

So a warm gateway keeps about three quarters of a quiet machine's capacity, and **the 80% is not shown.** A refusal over TLS costs about a sixteenth of a payment, which allows 87% at best. Resends that have passed their limit take a few points more.

**A cold gateway misses it by far,** with about 40%. Its compilers need two of the four cores, and at first it cannot even refuse as fast as the load comes. What it then lets in has waited too long at the caller. The drill `message-overload` was not run to its end, for want of a quiet machine.

## The last build

This is `845546ba`, before its last rebase, on the reference deployment, with 30 banks and 15 million accounts. Five machines each have a gateway process and its part of `bench`. The warm-up and the measuring take 60 s each, and the drain 10 s. The leader is killed after about 17 s.
In the first five runs, the gateways had the machines that had been quietest. The last two were on another set, where no higher rate was run. Waits are in ms, and the last column is the cores that other tenants took of the worst gateway's machine, on average and in the worst second.

| Offered | Served | Median | p99 | Worst bank's p99 | Longest | 429s | Timed out or unfinished | Gateways' cores | Taken |
|---|---|---|---|---|---|---|---|---|---|
| 20,000 | 19,573 | 305 | 41,779 | 64,750 | 66,405 | 113,732 | 25,143 | 24.7 | 0.1, 0.7 |
| 15,000 | 14,961 | 259 | 755 | 2,257 | 3,343 | 0 | 0 | 20.5 | 0.4, 1.6 |
| 15,000 | 14,906 | 251 | 2,116 | 14,705 | 17,424 | 9,164 | 4,426 | 20.3 | 0.9, 2.5 |
| 15,000 | 14,111 | 268 | 40,337 | 44,335 | 47,280 | 62,794 | 46,592 | 19.9 | 1.9, 3.4 |
| 10,000 | 9,997 | 229 | 415 | 639 | 1,544 | 0 | 0 | 14.2 | 0.9, 3.0 |
| 10,000 | 9,995 | 221 | 296 | 341 | 1,269 | 0 | 0 | 13.1 | 0.0, 0.1 |
| 10,000 | 9,995 | 211 | 285 | 298 | 1,036 | 0 | 0 | 12.6 | 0.0, 0.0 |

The 429s include the warm-up. In the first run at 15,000 the kill ended no view.

**20,000 a second no longer collapse, but they do not hold, and 15,000 hold only while no gateway loses a core.** A payment costs 1.3 to 1.4 ms of gateways' CPU here, so CPU is now the limit.
The waits of many seconds are those of refused payments. The benchmark resends at a tenth of its rate, so they pass their limit, and are then rejected.

Even a calm payment takes about 230 ms, which is over the goal for the p99. In the trace, each letter took 20 to 40 ms, the status came 70 to 80 ms after the verdict, and the payee's credit 120 to 160 ms after it.
The feed is read one page at a time, which takes 27 to 43 ms, so that is the largest part left to cut.
