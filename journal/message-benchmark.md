# The benchmark of payments by message

`bench --via messages` used to send one message of 1.15 KB in bulks, to payees that accepted at once, and it timed only the payer. [The manual](../docs/benchmarks.md#payments-by-message) says what it does now. This note has the decisions, and the figures of 5.0.0 against which a new engine is judged.

## Decisions

| Question | Choice | Why not the other way |
|---|---|---|
| One process, or one on each gateway host | One on each, with clocks measured against the first | A lone process is a round trip away from most gateways, and has one limit of open files |
| Pipelined calls | None | A call would wait for an earlier call's payee, which may think for 2 s |
| Which time is taken off | The script's thought | The measured time would hide a generator that is late |
| A file's status | Is allowed the longest thought in the file | Its one answer waits for every line. Each credit is still timed by itself |
| A bank as payer and as payee | Two sets of waits, of which the worse counts | One set would halve the share of a side that is slow |
| Early answers | Are confirmed by a node's list of transfers | The old benchmark resent a sample, which is more load on the gateways |
| Schemas | `DialectsTest` reads them from `ISO20022_SCHEMAS` | They are not ours to ship. All eight passed; those of versions 02, 07, 12 and 13 were a public project's copies |

It does not use IBANs or BICs, since those need a directory of 15 million rows.

## The generator

One run each of `testkit/drills/generator`, for 20 s over TLS, on a 32-core AMD EPYC virtual machine. The mock's own work is part of these waits.

| Offered a second | Served | Cores | CPU for a payment | Median, worst bank's p99, ms | Late, p99 |
|---|---|---|---|---|---|
| 20,000 singles and 40,000 lines | 19,999 and 40,060 | 4.0 | 67 µs | 6, 18; lines 10, 29 | 7 ms |
| 60,000 singles | 59,995 | 6.7 | 111 µs | 7, 38 | 15 ms, so it said that it was late |

At 1,000 a second its four processes take one core together.

## Release 5.0.0

```sh
sudo testkit/drills/sites reference --via messages --rate N --fault kill --checkout ../meridian-5.0.0
```

The cluster was f6ad1dec, on the same kind of machine, with its data on disk. No answer was wrong, and the generator was never late. Waits are in ms. *CPU* is the gateways' ms for a payment, in all and at the largest bank. *Stolen* is in cores. Resends include the warm-up.

These runs had a warm-up of 30 s, and resent the oldest payment first.

| Rate | Served | Median | Worst p99 | Longest | Timed out (payee in time) | Unfinished | Resends | CPU | All cores | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 1,005 | 404 | 1,448 | 1,918 | 0 | 0 | 4,434 | 9.3, 6.6 | 22.0 | 4.9 |
| 1,000 | 1,002 | 262 | 534 | 892 | 0 | 0 | 1,528 | 8.9, 6.6 | 23.1 | 0.4 |
| 1,800 | 1,748 | 374 | 70,517 | 70,705 | 4,951 (0) | 0 | 27,559 | 6.1, 4.4 | 25.1 | 0.5 |
| 2,500 | 1,628 | 1,631 | 73,138 | 73,954 | 27,196 (1,277) | 25,166 | 63,463 | 7.0, 4.6 | 26.0 | 1.5 |
| 5,000 | 3,136 | 1,465 | 73,073 | 73,674 | 43,594 (3) | 68,910 | 138,754 | 4.0, 2.7 | 27.1 | 0.0 |

**That order of resends was a mistake.** Cold gateways refuse with 429, and even at 1,000 a second 3,099 and 946 payments timed out in the warm-up. A measured payment that was refused then waited behind all of those, which is probably the 70 s at 1,800. Payments that are past their limit now go last, and the warm-up takes a minute.

These runs had both changes, and are the ones to compare with.

| Rate | Served | Median | Worst p99 | Longest | Timed out (payee in time) | Unfinished | Resends | CPU | All cores | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 1,000 | 315 | 788 | 1,433 | 0 | 0 | 648 | 7.8, 5.6 | 19.6 | 5.9 |
| 1,800 | 1,802 | 381 | 1,202 | 1,562 | 0 | 0 | 9,514 | 5.4, 3.8 | 22.4 | 3.2 |
| 1,800 | 1,801 | 336 | 914 | 1,299 | 0 | 0 | 8,573 | 5.5, 3.8 | 22.8 | 2.4 |
| 5,000, where no view ended | 2,941 | 1,810 | 79,495 | 80,121 | 11,665 (1,439) | 105,960 | 154,137 | 4.0, 2.7 | 25.2 | 1.9 |
| 5,000 | 2,588 | 3,234 | 79,561 | 80,136 | 12,050 (1,315) | 124,924 | 153,807 | 4.3, 2.8 | 23.9 | 3.9 |

- The machine was not quiet, so a comparison should run both builds in turn. The one quiet run at 1,000 had a median of 262.
- The knee is probably between 1,800 and 3,000 a second, since an overloaded run serves 2,600 to 3,100. A rate of 2,500 was not run again.
- Every run failed. At 1,000 and 1,800 the warm-up still had 186, 5,695 and 5,290 time-outs, nearly all `too_late_to_ask` after a 429. Their number depends on the bound on resends too.
- In a collapse the p99 is only the age of what was refused and never ended. Compare the rate served instead.
- Files and a killed writer have not been measured on a machine of their own.

## The new engine at 10,000 a second

```sh
sudo testkit/drills/sites reference --via messages --rate 10000 --fault kill
```

**It failed in three runs of three.** The build was f19d41ab, on a 32-core AMD EPYC virtual machine of its own. No answer was wrong, and one view ended in each run. The columns are as above.

| Served | Median | Worst p99 | Longest | Timed out (payee in time) | Unfinished | Resends | CPU | All cores | Stolen | 429s | `payee_silent` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 4,234 | 25,494 | 79,495 | 80,138 | 24,081 (8,542) | 311,863 | 250,237 | 2.9, 1.6 | 26.5 | 0.4 | 725,585 | 52,236 |
| 4,437 | 23,265 | 79,561 | 80,126 | 22,560 (5,602) | 303,091 | 250,488 | 2.9, 1.6 | 27.1 | 0.2 | 709,749 | 32,873 |
| 5,446 | 836 | 79,561 | 80,117 | 18,079 (2,250) | 235,066 | 237,143 | 2.5, 1.5 | 28.1 | 0.0 | 614,006 | 7,877 |

- The last two columns include the warm-up. The generator was late in the first two runs.
- The gateways were already refusing before the leader was killed, so these runs say nothing of that fault.
- The gateways took 12 to 13 cores. In the last run their socket threads had 4.4, `gateways` 2.4, `shard` 2.0, `messages` 1.4 and the store 0.9. That includes the work for what was refused.
- At that cost, 10,000 a second would need 25 cores or more for the gateways alone. The rest took about 15. The cost of a payment below the knee was not measured, and neither was the knee.
- 5.0.0 served 2,600 to 3,100 when it was offered 5,000. It was not run in turn with these.
