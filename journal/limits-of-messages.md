# The limits of payments by message

## The question

What breaks first at the brief's full size, once the gateways' naps are gone: a higher rate, files on top, a killed writer, a cold start or a long history?
On 32 cores the whole drill is at its knee at 10,000 a second, with no spares and no watchers, so only separate machines can tell the system's limits from that machine's.
The same 24 machines repeat [the table of where the time goes](where-the-time-goes.md), with the earlier build in turn.

## The answer

**No answer was wrong and no process crashed. 20,000 a second are served through a killed leader, but with a worst p99 of 686 ms, and the gateways give out at about 25,000.**
A killed writer and a history of seven million payments broke nothing. Files on top and a cold start both make payments time out.

## The method

The build is `a9c2a6fd`. The 24 machines [did not hold 10,000 a second](where-the-time-goes.md#the-second-table-of-a9c2a6fd), so five more took the spares.
Each writers' machine has 8 cores, one process and its banks' benchmark. The largest bank has a process to itself, and the others have six to eight banks each. A process could open 20,000 files, and so took 8,000 connections.
These are all the runs, in order, on one ledger, with one run of each. Other tenants took up to 0.8 cores of a writers' machine, and 1.7 of a spares'. Waits are those of single payments, in ms, and time-outs include the warm-up.

| Load a second | Warm-up, measured, s | Served | Median | Worst bank's p99 | Longest | Timed out | Unfinished |
|---|---|---|---|---|---|---|---|
| 10,000 at new gateways, leader killed after 62 s | 0, 100 | 9,959 | 166 | 7,238 | 8,701 | **2,055** | 0 |
| 10,000, leader killed | 8, 60 | 10,001 | 164 | 264 | 392 | 0 | 0 |
| 10,000, the largest bank's writer killed | 6, 30 | 9,997 | 174 | 643 | 1,062 | 0 | 0 |
| 20,000, leader killed | 25, 60 | 20,004 | 260 | **686** | **1,140** | 0 | 0 |
| 10,000, and 40,000 lines | 10, 30 | 7,247, and 25,755 lines | 389 | 38,011 | 43,807 | **78,535,** and 408,519 lines | 17,000 lines |
| 30,000 | 10, 30 | 24,489 | 859 | 38,633 | 49,092 | **156,414** | 5,907 |
| 10,000, after about 6 million payments | 10, 45 | 9,999 | 167 | 256 | 343 | 0 | 0 |
| 10,000, just after all ten processes were killed and started | 0, 50 | 9,799 | 162 | 35,324 | 42,707 | **8,013** | 0 |
| 10,000, and 15,000 lines | 15, 30 | 9,977, and 14,974 lines | 220 | **1,126** | 1,837 | 0 | 0 |

A profiler ran for 8 s in the runs at 20,000 and 30,000, and in the seventh.

## What broke

Each cause is a likely one, and none was proved.

### 1. Files make single payments time out

With 40,000 lines on top, a quarter of the single payments timed out, where the target has them keep 300 ms. Even 15,000 lines raise their worst p99 from 256 to 1,126 ms.
The writers' machines used 6.5 to 7.1 cores with 7 to 16 threads queued, and gateways answered 429 to 813,017 calls. A line costs about 0.75 ms of the gateways' CPU: 15,000 of them took 11 more cores.
Singles fared about as badly as lines, of which 29% timed out. So nothing seems to put a single payment before a file when the CPU runs out.

### 2. After that overload, 22 payees never heard of a rejection

They had been offered the payment, its payer was told that it was rejected, and the run ended 20 s after its load with no outcome at the payee. No money moved.
The payees were still working off a backlog and ask for only four tickets at once, so the outcomes may merely have been late. It showed in no other run, and was not repeated. **It needs a run with a long `--drain`.**

### 3. A cold gateway rejects payments for good

New gateways that met 10,000 a second had a median of about 2 s for the first 6 s, and took 18 s to come under 400 ms for the longest wait. 2,055 payments timed out, and the payees had answered 578 of those in time.
One call in a hundred waited over 4.6 s for a connection, which points at TLS handshakes and code that is not yet compiled. The optimising compilers took 2.1 cores over the whole 100 s.

After a restart with their history, the processes served within 2.8 s, and new payments were back to normal after 10 s. But 8,013 timed out, 7,366 of them as `too_late_to_ask`.
The banks of two processes had a p99 of 14 to 35 s, and all others under 1.9 s. Gateways refused 15,547 calls with 429. A payer's budget for resends then returns those so slowly that their limit has passed, which is also why waits reach 42 s.

### 4. At 20,000 the waits are three times the goal, and at about 25,000 the gateways give out

At 20,000, every two seconds had a wait of over 500 ms, with the fault or without. The writers' machines used 5.4 to 6.4 cores, with up to 5.7 threads queued. The benchmark shares them, and was itself 63 ms late for one payment in a hundred.
At 30,000, 24,489 a second were served, and the slowest machine's banks had medians of up to 25 s. Its profile is flat, so it simply has too much to do. A member's machine used 2.2 cores of 8.
The load that is served does not collapse: it is above the 20,000 that hold, and the next run at 10,000 was as quick as the first.

### 5. The brief's five machines for gateways do not hold 10,000 a second

That is so in all five runs, with either build. A spare costs half as much as its writer, though it answers next to no payer at that rate. Its profile has the shards, the post, the mirror and its own reading of the ledger.
`meridian layout` can make it worse. If the first and the last of the gateways' hosts are in one site, one machine gets two processes of spares and another gets none. Listing the hosts so that neighbours differ in site avoids that.

### 6. A payment takes about 6 KB of the gateways' disks

After about 7 million payments the ten machines held 41 GB, and the largest bank's writer 5.8 GB. The history did not slow payments or raise the CPU, which was 23.2 cores early and 23.5 late.
But at 20,000 a second that is 10 TB a day until the first payments are dropped. These runs were far too short to see that, or the depth of compaction that a day's history brings.
