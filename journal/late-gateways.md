# A gateway process that is short of CPU or packets

Neither the change nor its drill is in the product. Both are in [a patch](late-gateways.patch).

## The problem

On separate machines a process of small banks fell 2 s behind when its host lost cores. A bank with 16 transfers a second halves its batches only by
gathering for 100 ms, and it did that only once its oldest batch was 700 ms old. Meanwhile it asked each question three times.

`testkit/drills/sites reference --banks 130 --shares even --rate 2100 --gateways 1 --fault starve` reproduces a collapse.

## The change

Among over 64 banks a gateway counts as late when its loop keeps waiting for a thread, or when batches that do not overlap each take over 200 ms.
It then signs on a tick that doubles with its lateness, up to 384 ms, and waits longer before it repeats a batch, a poll or a question.

Simulated, one seed: eight banks at 20/s among 68, for 6 s, with all that reaches them delayed by 300 ms.

| | Batch frames | Result frames | Questions | Median; worst p99, ms |
|---|---|---|---|---|
| Neither | 6,552 | 13,653 | 289 | 333; 361 |
| Only the patience | 6,545 | 13,620 | 96 | 332; 363 |
| Only the tick | 3,038 | 8,915 | 288 | 378; 439 |
| Both | 3,024 | 8,887 | 96 | 379; 436 |

That is also the price: a bank that is only far away waits longer. With 4 ms for each task and no delay, the worst p99 was 402 ms and then 391.
The simulator has no shared threads, so it does not exercise the first sign.

## On real processes no gain has been shown

The drill above with feeds, on a machine with a load of 60 to 370, where others also used the one core that was left. Before the fault the process took 2.3 to 2.6 cores.

| | Median; worst p99, ms |
|---|---|
| Before | 455; 5,747, then 778; 7,967, then 2,918; 15,679 |
| After | 2,548; 15,729. Another run was starved from its start: 16,663; 29,622 |

In the last run before the change, 3.7 s of the mean wait came before a call reached its gateway, 0.6 s was gathering and 0.2 s the trips. So the load's
own threads may be what starves, and `--via http` would tell. Four such drills side by side saturated 32 quiet cores, and gave no figure.

## The profile

At 2,100/s from 130 banks to seven members, without the compilers: checking members' signatures 11%, sending 10%, the collector 6%, decoding 4%,
the witness 4%, the mailboxes 4% and signing 3%. On a member, signatures took 27%, and no other method over 4%. None of these was changed.
