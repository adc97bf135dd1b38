# Hundreds of banks in one gateway process

## The problem

A service provider runs the gateways of hundreds of small banks. Each took four threads, 23 open files and 4.7 MB of disk, and synced
its own copy of every early certificate. One bank's exception ended the process for all.

## What each change gained

250 banks in one process that saw 8 processors, with four members and a standby, idle and at 2,000/s over HTTP. One run each, on a
32-core virtual machine with a load of 20 to 45. So the counts hold, and the cores (from the scheduler, without the compilers) are rough.

| Each row adds to the one above | Threads | Files | Disk, MB | Idle: cores | Wake-ups/s | Loaded: cores | Wake-ups/s |
|---|---|---|---|---|---|---|---|
| Before | 1,079 | 5,654 | 1,164 | 1.01 | 16,800 | 4.59 | 69,000 |
| Loops on the sockets' threads | 813 | 3,292 | 1,164 | 0.78 | 7,500 | 3.47 | 33,800 |
| One early file, pooled stores, no preallocated manifest | 69 | 3,773 | 24 | 0.89 | 6,800 | 3.20 | 23,500 |
| A group ticks together, and light loops stay | 68 | 3,773 | 23 | 0.64 | 5,200 | 2.71 | 21,300 |
| Before, with connections for each bank | 1,078 | 7,270 | 1,165 | 1.16 | 19,500 | 5.90 | 68,800 |
| After, the same | 68 | 5,953 | 23 | 0.86 | 7,200 | 3.33 | 19,000 |

The second row had 700 fewer sockets open, by chance. Opening all 250 stores went from 5.5 s to 1.9. The live heap after the load went from 426 MB to 384.
A second pair of runs, before and after, gave 1.32 and 0.63 cores idle, 4.73 and 2.85 loaded, and 2,630 and 585 syncs a second.
With 1,000 banks in four processes, `up` took 14 s. A process then had 107 MB of live heap, and 338 while each bank had its own register of agents and roster.
Killed under load, the process with 250 banks served all banks again after 15.8 s before and 8.9 after, with no wrong answer.

## Thirty busy banks

`testkit/drills/sites reference` at 60,000/s for 9 s, after only 13 s of warm-up, with and without these changes in turn. 24 to 27 of 32 cores were busy.

| | Median, ms | Worst bank's p99, ms | Cores that the host withheld |
|---|---|---|---|
| Before | 155, 91, 74 | 422, 174, 158 | 3.2, 3.5, 0.2 |
| After | 83, 71, 57 | 264, 358, 252 | 4.2, 0.9, 0.1 |

The median is better in every pair, and **the p99 is worse in two.** We guessed that `Lodging` lets loops fill too much of a thread. A trace
showed [the banks' witnesses](quiet-swaps.md#the-trace) instead.

## Loops

Banks got [a thread each](bugs/banks-share-a-thread.md) because a loop can hang, in a read of its index or in what a caller chains to a future.

| Option | Why not, or why |
|---|---|
| Move only the index's reads off the loop | Admission would have to wait and resume in order, and a caller's code could still hang the thread |
| A virtual thread for each loop | A read in RocksDB pins its carrier, and every message still changes threads |
| A pool of threads for all loops | Two changes of thread remain in each payment |
| **Loops run on the sockets' thread, which can be relieved** | Chosen |

The thread lets go of the sockets for each turn of a loop. A watch looks every 2 ms, and gives them to another thread if it sees the same turn twice.
It costs 0.015 of a core, and does not run for a lone bank.

A loop first left the shared thread after two long turns in a second. On a crowded host any thread loses its core that often, and over half of all
loops' work ran on spare threads. It now takes eight, and a loop under 5% of a core never leaves for its load.

## Early certificates

A certificate is that of a block and not of a bank, so one copy serves all. But a ceremony reads a bank's folder, and a bank moves by its folder.

| Option | Why not, or why |
|---|---|
| No sync | [A power loss takes the only copy](bugs/early-certificate-not-synced.md) |
| A file beside the banks' folders | A folder that is moved after a crash lacks its last certificates, and the SDK has no such place |
| The same, and an unsynced copy in each folder | Three writes for each bank and block, and the copy is still missing after a power loss |
| **One file, hard-linked into each folder as `early`** | Chosen. The format and its readers stay as they were |

Release 3.0.0 would write to such a file from several banks at once, so sharing begins when a folder is marked as switched. The file has one result
for a height. A bank that is shown a rival waits for the COMMIT certificate, and one that brings a rival keeps a file of its own.

Slots do not say whose they are, since a second bank would then need a second sync. So after a crash each bank takes up all that were pending, and asks
a node for each height. That was not measured with the national distances, where more are pending.

## A bank that fails

It is closed and opened again, as a restart of the process would do. The pools that wrote to RocksDB had four threads and one to four, which hung
indexes could use up. One is now unbounded and the other has eight.

## What is left

- Signature checks were already shared, and are 4% of the loops' and sockets' time. Sharing whole certificates' checks would gain nothing.
- The witnesses, the flushes and the groups were [taken up next](small-bank-cost.md).
- An idle bank still polls twice a second and pings each connection, on which failover and the notice of a silent node rest.
