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

## On separate machines

Machines of 8 cores missed the goal: the worst p99 was 305 ms at 10,000 a second, and 9.5 s at 20,000.
Four runs of `sites reference --via messages --bench='--batch 1'` then looked for the cause, at 4,000 and 10,000 a second on 32 cores with a load of 50 to 400.
**All four fell behind for good, with and without the changes below**, so they give shares of CPU and no waits. The cause on separate machines is not proven.

| Threads of the gateways, offered 10,000 a second | Before, of 8.1 cores | After, of 10.8 |
|---|---|---|
| HTTP | 29% | 34% |
| `gateways`, which is mostly each block's certificates | 17% | 18% |
| `messages` | 15% | 15% |
| `offers` | | 3% |
| Compilers, a minute after the start | 21% | 5% |
| Collector, in heaps of 1.5 GiB | 8% | 13% |

`bench` took a sixth as much as the gateways, and each of three relays 0.13 cores. The second run had a longer warm-up and a less crowded machine.

| Change | What it gains by itself |
|---|---|
| XML written without a library: [a patch](message-speed-xml.patch), in the second run but not kept | Cutting a message out fell from 0.41 of the time for reading it to 0.14. That is a few percent of a gateway, and not worth our own escaping |
| The payee's gateway that answered first gets offers 250 ms before the others, for 2 s | By count, one reading, handing out, verdict and pair of frames in place of two, and no reservation through the writer. Not timed. It gains nothing once verdicts take over 250 ms. The other gateway then tells of a credit by id and `ref` alone |
| All lines' frames leave together, every 4 ms | By count, at most 250 departures a second for a gateway in place of 250 for each of its 58 lines. Not timed. A quiet line of a busy gateway waits up to 4 ms more |
| Four or more offers of one turn are read beside the loop | Half of the reading left the loops, which is 18% of their work |
| A short list of ids is not split into windows | It had been 1.4% of the HTTP threads |

**A wrong guess:** that the largest bank's one thread was full in these runs. After the changes the busiest took 0.25 cores, and the busiest for HTTP 0.32.
What the run shows is feedback: 339,000 payments were sent again while 331,000 were certified. The code has three such loops, none of them measured alone.
`bench` takes `too_many_offers` for a failed gateway, and sends all that is open to the other, which shares that trouble. It scouts after 100 ms of silence, which is a message's usual wait.
And a refusal builds a stack trace and begins to read the body.

## The wait after a takeover

It stays at 3 s. These ways were considered and not built. Each needs the model first.

| Way | Cost |
|---|---|
| A lease of 1 s | An outage of under a second just after an acceptance would reject the payment, where a takeover now only delays it |
| The spare confirms each acceptance | A round trip in every payment, and the ledger must say when the writer may go on alone |
| A writer that hands over passes its record on | It helps only a planned stop |
