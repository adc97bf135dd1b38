# A gateway process's time as a shared room

## The problem

Each bank's backlog had a bound in time. All banks together had one only in memory, and a quarter of the heap holds far more than few cores finish in a call's 10 s.
So 250 banks' arrays each waited 4 s, and large files ran out of time side by side.

## The design

`Workload` is the same `SharedRoom` as the heap's budget, with a total that follows the answers. [One rule](headroom.md) has since replaced it.

## Measurements

Single runs on four cores of an AMD EPYC virtual machine whose other cores were overloaded. In the first two tables the gateway had one core, 500 MB and 250 banks, and had just started. Four members had two cores.

| 500 arrays of 1,000 a second | Median wait in the first 2 s; from 6 s on | A quiet bank's longest from 6 s on | Paid a second |
|---|---|---|---|
| No bound | 3.8 s; 2.2 to 4.3 s | 5.9 s | 47,000 |
| The cores' whole room from the start | 4.2 s; 0.9 to 1.5 s | 1.8 s | 38,000 |
| The same, with cold members | 5.4 s; 0.8 to 4.5 s | 6.3 s | 24,000 |
| A quarter at the start, with cold members. **Chosen** | 3.5 s; 1.0 to 1.3 s | 1.6 s | 18,000 |

In the last run refusals had a p99 of 25 to 67 ms from 4 s on, and of 1.6 s at first. The quiet bank was always paid, and so was every bank from 2 s after the load's end.

| 3,000 single transfers a second | Median wait from 6 s on | Paid a second |
|---|---|---|
| No bound | 2.1 to 2.6 s | 2,100 |
| Each bank is assured of 8 open | 1.5 to 3.0 s | 750 |
| Of over 32, so that none was refused. **Chosen** | 1.4 to 2.9 s | 2,000 |

| Thirty pacs.008 files of 10,000 at once, cold, on four cores with the members | Let in | Their answer |
|---|---|---|
| No bound | 5 | `PDNG` after 15 s |
| The cores' whole room from the start | 3 | `PDNG` after 13 s |
| A quarter at the start | 1 | `ACSC` after 8 s |

Four banks that offered a cold gateway on one core 15,000 single transfers a second waited 2.7 s at first, and under 0.9 s from 2 s on. That is as without the bound, since their 6,000 connections bounded them too.

## What failed

- **Refusing small banks' single transfers does not shorten their wait.** That wait is one round of all banks' batches, at about 2 ms of the loops' time each, whatever they hold. Refusals only made the batches smaller.
  So this [stays open](late-gateways.md). Shutting whole banks out in turn would shorten the round, and was not built: their resends would be paid no sooner.
- A bank's first writes were weighed ten times its later ones, for their batches. The rate was then measured in dear writes and spent on cheap ones, and the simulated wait swung up to 2.3 s.
- With late answers as the only sign, ten times the capacity was 7 s deep before anything was refused. The count of open writes is the earlier sign.
- A lone bank's usual half of the room starves it where every write takes 700 ms. Learning that wait from writes that met no backlog took over 30 s, so it gets four fifths.
- One bank's slow disk [passed for the process being behind](bugs/slow-bank-refuses-a-neighbours-file.md). The tables above are from before that fix.
- A queue before the socket thread is not seen. With 6,000 busy connections on one core, a refusal took as long as a payment.

## The price

In an overload a fifth less was paid, in the one pair of runs that compares. A process that has just started takes one large file at a time on four cores. Each write takes a lock three times, which was not timed.
