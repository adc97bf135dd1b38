# Messages under load

The goal is 20,000 payments by message a second, with a p99 of 150 ms where a round trip takes 20. The largest bank sends and receives 5,000.
Above its capacity a gateway did not refuse, and payments ended in `AB05` after 7 s.

## The roofline

| For one payment | Count |
|---|---|
| Trips | Two hops for the offer and two for the verdict, so 40 ms at most, and then a transfer's 40 to 65 |
| HTTP | The payer's call, and a share of two pages of the inbox and of one call with verdicts |
| XML | Three documents read and four written |
| Signatures | A share of one, and a check for each pair of banks and tick |
| Key agreements | None. A line has one an hour |
| Frames | Up to two. Banks of ranks i and j exchange 1,250/(ij) a second, so only the largest pairs share any |

That leaves about 45 ms for gathering and work. One thread has 0.2 ms for each payment that the largest bank sends and each that it receives, together.

## Overload

A write counted at the door until its handler had it, and a small body is handled at once, so single payments were never refused there. When the door did refuse, it refused verdicts too.

| Way | Why not, or what was chosen |
|---|---|
| Count the whole wait, as for a transfer | A payee that thinks for 2 s, or is down, would have the payer's other payments refused |
| Refuse by the head | A verdict has the same head. Reading up to the first message's name took 1% of a gateway's CPU, in a run that refused five calls in six |
| A limit for each payee | Thirty of them let in more than a process serves in 7 s |
| **Time a probe through the gateway's own threads** | It needs no estimate of capacity. A payee's gateway that is behind shows in its acknowledgements |

One process served ten banks, and was offered 2,000 single payments a second for about a minute. The machine's 32 cores had a load of 130 to 500, so it got two or three.

| Build | Timed out | Certified a second |
|---|---|---|
| Before | 41,632 | 1,200, a third of them rejections |
| With the probe, two runs | 0 and 0 | 2,300 and 1,600 |
| With all changes, offered 12,000 at a load of 50, on 6.4 cores | 0 | 5,300 |

## Cost

The profile is flat. At 800 a second on that machine a payment took 2.5 ms: 22% on the threads for messages, 9% reading XML, 7% collecting garbage, and 1% checking verdicts.
Much of the rest is waking threads, socket calls, and what each bank pays for each block. So the changes gather steps:

- Pages of the inbox leave at most every 5 ms, verdicts are signed every 6, and frames leave every 4. They had been immediate, 2 and 2.
- A copy of an open offer is not parsed again. Copies come just when the payee is slow.
- Banks take eight threads in turn. By their numbers, the largest had shared one of four.
- Calls share one tick for their timeouts, the XML reader knows the usual names, and an ended offer keeps little.

The gain of each is not known, since runs of one build differed by more than all could gain. The goal has not been measured on a quiet machine.
At 5,300 a second a payment took 1.2 ms with the refusals, 29% of it for garbage in a heap of 2 GiB. The busiest thread for messages took 0.2 cores.
If one thread does not serve the largest bank there, reading and translating offers can leave it. They are a quarter of its work.
