# Refusing at the head, and a budget for reads

## The problem

At three times its capacity over HTTP, 3.0.0 left 37% of calls unanswered for 30 s. A body was read, parsed and looked up before anything
could refuse it, the only bounds were in bytes, and the listener accepted one connection in each round of a busy thread. Lookups shared the
payments' memory, connections and queues, and each could cost a poll and a question at a node.

## Options

| Option | Verdict |
|---|---|
| A thread for accepting, alone | It only moves the queue: 22% unanswered in place of 37%. Kept, with the rest |
| Refuse once the oldest call is 0.5 s old | None unanswered in a prototype. But a change of leader looks the same, and so does a call that waits for its turn. Not kept |
| Let the SDK judge, and mirror its verdict at the head | It sees neither the parser's queue nor a spare's forwarding. Not built, but its refusals are a signal to the door |
| Judge by bytes open against the rate of answers, and tolerate three seconds of the best recent rate | Chosen, for the door and for the SDK's queue |
| Keep the door open for small bodies in an outage | An array would get 429, and stay with a gateway that is cut off. The door steps aside instead while the bank cannot pay |
| A fixed rate of reads for each bank | It fits one machine only, and 30 banks add up. A part of each thread's time was chosen |
| Shed the queue by age alone | After an outage it drops all that would be served within a moment. It sheds only once batches have landed for a second |

## Measurements

A 32-core AMD EPYC virtual machine. In the first series the host withheld up to a sixth of the CPU time and three drills ran side by side, so its calm waits
are five to ten times the usual. Old and new took turns in it. Each figure is one run, and no run had wrong books.

| `overload --via http`, 8 + 4 cores | Certified, of capacity | Refusals p50, p99 | Left open | p99 from 2 s after |
|---|---|---|---|---|
| 3.0.0, first series | 39%, 44% | 17.6 s, 23.9 s; 17.4 s, 22.8 s | 7.6 and 5.5 million | 7.4 and 7.6 s |
| New, first series | 65%, 70% | 2.0 s, 8.0 s; 1.9 s, 14.5 s | 0.8 and 2.6 million | 0.27 and 5.2 s |
| New, with fewer pauses, on a quiet host | 67% | 0.9 s, 7.2 s | 0.25 million | 0.11 s |

| `quiet-bank`, p99 in ms, calm and loaded | Three lookups for each payment | A flood |
|---|---|---|
| 3.0.0, first series, 8 + 4 cores | 54 to 9,360; 139 to 7,517 | 30 to 263; 118 to 486 |
| New, first series | 175 to 644; 88 to 355 | 81 to 236; 46 to 206 |
| New, on 32 quiet cores | 11.2 to 15.1 | 10.4 to 24.8 |

At 60,000/s over HTTP nothing was refused by either build. The p50 was 463 ms for 3.0.0 and 617 for the new one on 16 starved cores, and 39 against 70 on 32, where
the host withheld 36 and 130 CPU-seconds. These runs cannot show whether the calm path got slower.

The changes were measured together, and with others of the same release. Only the shedding was seen alone: in the simulator, it turned the burst of
`KnownCapacityTest` from a failure into a pass.

## What failed

- **Ten times capacity is still refused slowly.** The socket threads of both gateways got 0.46 cores between them while the machine was saturated. That is about
  their fair part, since Linux gives each process an equal share and each of its busy threads an equal part of that. So they are probably starved, and the wait
  is before the head, where the door cannot see it. Not tried: a lower priority for a gateway's other threads, and larger reads for what is discarded.
  It was [traced later](who-gets-the-cores.md).
- Two more guesses were wrong. The p99 of refusals was 11.4 s as it is, 8.2 s with no pauses for a thread's share, 12.6 s when a write was refused for having
  lain 60 ms in the kernel, and 23.8 s with both. Each is one run on a noisy host, and neither change was kept.
- I took a pause after every 8 KiB for the cause, and made them rarer. The gain cannot be told from the quieter host's.
- A flood still doubles a quiet bank's wait. The door bounds the flooder's queue, but lets it have all that the ledger takes.
- Members that are ten times slower for five seconds look like an overload. No bound in time can serve that load and also recover in five seconds.
