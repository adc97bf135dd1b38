# Three times the load, warm and cold

## The problem

Offered three times its capacity of messages, a gateway should certify 80% of that capacity, warm or cold. It had [certified about 75% and 40%](message-windows.md#three-times-the-capacity), and the drill `message-overload` had never passed. The suspect was the cost of refusals.

All runs here had eight cores of a 32-core virtual machine, whose other cores were busy with builds, at a load of 45 to 160. **The same build's rate varied by a third from one minute to the next,** so only large differences mean anything. Each figure is of one run, and no answer was wrong in any.

## The drill

**On an idle machine a warm gateway keeps the 80%, and a cold one does not.** These are all the runs that were made. The first four were on a crowded machine.

| Build | The gateway's cores | Capacity found | Cold | Warm | Result |
|---|---|---|---|---|---|
| 7063c0e9, before these changes | 2 | 804 | 69% | 86% | Failed |
| With them, and without [the beat](beat.md) | 4, the drill's default | 3,888 | 91% | 98% | **Passed** |
| The same | 2 | 904 | 71% | 61% | Failed |
| The same | 4 | 1,782 | 215% | 66% | Failed |
| `c1f568b0`, on an idle machine | 4 | 2,979 | 59% | 92% | Failed |
| The same | 4 | 4,004 | 69% | 96% | Failed |

The run that passed was lucky in its capacity: under the overload, its best 4 s served about 5,900 a second.

In the fourth run the machine's load rose to 159. Its cold gateway certified 3,830 a second, which is twice the capacity that had been found a minute earlier. The warm one then fell from about 2,200 to 600. The likely cause is the machine, but that was not measured, so **a fault that shows only after a minute or two is not ruled out.** The drill needs repeating on an idle machine.

On two cores the gateway has the sandbox's flags, with no optimising compiler, so the change to the compilers does not reach it. Its capacity of 904 comes from a span in which one second released a pile of 2,327, and its usual rate there was about 550. Its warm overload served 551 a second, where the older build's had served 690. Whether noise or the loss of the beat did that is not known.

## What was changed

| Change | Why | Its gain by itself |
|---|---|---|
| Polls and verdicts have [connections that payments cannot fill](bugs/payments-took-every-connection.md) | Refused payers kept the bank's whole share, so its payee's verdicts got 429 | At 9,000 a second, the p99 from a verdict to its status fell from 4,227 ms to 365. Payments that ended in `payee_silent` fell from 7,824 to 3,565, while those certified rose from 1,851 a second to 2,693. The first of these runs also had the rule on later steps below, and still had the beat, so not all of the higher rate is this change's |
| A gateway on a shared host may start nine compiler threads, in place of two. Once it refuses a message during its start, it ends [`LateOptimising`](ten-seconds.md) and sets the optimising compiler's thresholds to a quarter of the usual ones | Its hot code takes about 17 CPU-seconds to compile. One thread among ten busy ones got 0.3 cores, and was held back for the first 20 s | A new gateway reached its warm rate after 30 s before, and after 11 s with these. The two builds also differ in their threads |
| [A repeated head is decoded once](cost-of-a-call.md) | A refusal's shortcut had needed two refusals on the connection first, and calls that were let in never used it | Not seen through the noise. Reading and refusing took about 11% of two cores before and 7% after, by their profiles |

A restart after a blackout is as it was, unless the gateway is overloaded with messages. The further compiler threads start only while much waits to be compiled. What they cost such a restart was not measured.

## What failed

| Option | Result |
|---|---|
| Holding the 429, or not reading a connection during its `Retry-After` | Not built. The callers send each payment when it is due, on any free connection, so this would spare no refusal until they ran out of connections. From then on every payment would grow old at its caller, and come too late |
| Parsing what is let in on other threads, to keep the socket's thread prompt | On two cores, in turns of 8 s: 577 and 590 a second as it is, 584 on the banks' own threads, 623 on one more thread and 606 on two |
| More patience and a longer horizon, for larger batches | On two cores, in turns of 10 s: 408, 486 and 450 a second as it is, 480 and 501 with 150 and 800 ms, and 483 and 570 with 300 and 1,500. Polls and verdicts then lay unread for 300 to 900 ms |
| A rule on later steps: while it is behind and more than a second's worth is open, only an idle process takes more ([the patch](three-times-the-load-later-steps.patch)) | **A wrong guess.** Up to 7,000 payments were open while the first step took 40 ms, which looked like a queue behind other threads. The rule halved that number, left a fifth of the CPU idle, and cured nothing. Those payments were waiting for verdicts that had been refused |
| A lower priority for all threads but the compilers' | The compilers were done after 8 s, against 11. It would also lower the gateway against the nodes wherever Linux does not share the CPU by sessions |
| Compiling in the foreground, on two cores with the quick compiler alone | 349 a second in the first 20 s, against 332. With two compilers, a quarter of the thresholds and a young heap of 128 MB as well, it was 482. That is within the noise, and would add memory to every sandbox |
| The optimising compiler on two cores | Not tried. Its 17 CPU-seconds are a seventh of that gateway's first minute. Such a gateway gets it already if it has its host to itself |

## What stands in the way

- **The first three seconds certify nothing, and the next seven a quarter of the rate.** That costs a cold gateway about 14% of its first minute. Only compiled code from a cache, or a rehearsal of the whole path before it listens, would win that back.
- **About an eighth of what is let in can no longer be paid.** These are the resends of refused payments, which have passed their limit. Each still costs a cancel on the ledger. Refusing them first would need their bodies parsed, and would keep their final status from the caller for as long as the overload lasts.
- The drill takes the best of ten spans of 4 s for the capacity, so on a noisy machine luck decides several points either way.
