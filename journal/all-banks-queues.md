# One bound for all banks' queues

## The problem

A member let each bank have 8 MiB of batches before their checks, 8 MiB after them, and 8 MiB in the pool. For a thousand
banks that is 24 GB, in a heap of 4. Reading the code for more shares of that kind found four:

| Share | For 1,000 banks, by arithmetic | Now |
|---|---|---|
| The hashes of a bank's last 4,096 checked batches | 180 MB, with no flood at all | One table of 262,205 |
| 4,096 open questions | Over 1 GB | 131,072 in all |
| 1 MiB for each gateway that has yet to dial a lane | 8 GB | 64 MiB |
| 64 KiB of each stream's buffers, which were not counted | 2 GB | 128 MiB |

The evidence lane still assures each bank 128 KiB, which is one page of a report. That is 512 MiB for the largest roster.

## The options for the pool

| Option | Verdict |
|---|---|
| Divide the room by the number of banks | Not built. 256 KiB is a tenth of a second of the largest bank, which would be throttled with nobody flooding |
| Admit a bank while it holds less than is free | Not for the pool. What cannot be ordered stays for ten seconds, so a flood would hold the largest bank to an equal part. Kept for the mailboxes, which drain fairly, so that more room would not make a bank faster |
| Evict from whoever holds most | Not built. Under a wide flood that is the largest honest bank |
| **Evict by bytes times the age of the oldest** | Kept. An honest bank's batches leave within a few blocks, however many they are |

Eviction takes what is off the bank's chain first, and then the chain's end. Taking the newest would throw out exactly the
batches that a gateway has sent again to fill a gap. A bank for whose batch the leader is being blamed pays last.

In `FloodingBanksTest` a hundred banks send batches that cannot be ordered. Without the bound a pool grew to 392 MB. With it,
a bank at 50,000/s and one at 50/s both wait under 200 ms, and no view ends.

This bounds memory only. A flood that can be ordered competes for the blocks, which the leader shares equally, and is held by
the banks' quotas of bytes. Wasted checks are still limited for each bank and not in all, though the banks take turns at them.
