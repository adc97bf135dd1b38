# One gateway for the largest bank

## The problem

At 1,700,000 transfers a second over 30 banks sized 1/rank, the largest sends 425,000. On separate machines the other 29
had a p99 of 133 to 159 ms, while that one stalled for 1.3 s and refused writes. We wanted 700,000 a second from one
gateway, for slack.

Offered that rate beside a committee of four, it carried 600,000 and had a p99 of 12 s, with the members under two cores
busy. A profile of CPU time showed the index's thread at 56%, and we suspected the network. Sockets held only what
was in flight, and a profile by the wall clock showed both the index's thread and the loop always busy. Once writes are refused
their retries cost lookups too, so the gateway did not recover.

## The index

Seven tenths of that thread's time were in RocksDB, mostly in its skip list, where each step is a wait for memory.

| Option | Result |
|---|---|
| Eight write buffers of 2 MB to a file | Fewer syncs and merges. But a lookup searched eight skip lists, and the limit above is this version's |
| A vector as the write buffer | Not built: a lookup of a recent id would sort it |
| Writing files ourselves and ingesting them | Not built. Backups, closing and the order of durability would all have needed a second look |
| Our own files and merges | Not built: it would be a database |
| **Gather up to 262,144 ids in a table of our own, and give RocksDB one sorted run** | Chosen. Each id goes at the end of an empty skip list |

On a busy machine, the index's thread then took 0.2 µs an id, and the thread that stores runs 0.6. Nothing changed on
disk, and a run still carries the marker in the same write.

## The loop

| Cost | Change |
|---|---|
| Removing each indexed id from the table of open ones, a sixth of the loop | Ids are numbered, and leave by a moving floor |
| Two waits for memory for each new id, in that table and in the filter | A tight loop reads the cells of 512 ids ahead, so the waits overlap |
| The filter's false positives | It is renewed at 20 bits an id, not 14. It has one writer and no atomic instructions |
| Hashing a batch, a quarter of what remained | Batches of 16 KiB or more are hashed and signed on another thread |
| A slow moment of the index refused writes after 235 ms | It may be five times as far behind |

Vector hashing, as the nodes have, was not taken. It needs AVX-512 and a JVM flag that a bank's own program would not have.

Seven members in four sites then certified all of 700,000 a second from one bank for 70 s, up to 59 million ids. Its
median was 119 ms, the loop took 72% of a core, and no pause of the JVM was over 4 ms. Its p99 was 307 ms, against 175 to
200 for six small banks beside it, and 0.4% of transfers had to be sent again. So that rate is carried but not held within
250 ms. A bank may have 4 MiB in flight, which at that rate is 153 ms, and we take that window to be the limit now.

## A gateway that has just started

Its first batches reached the members whose connections were open, so its bank was [taken for a cheat](pacing.md) and
relayed. Its opening now waits until every member is connected, or until 300 ms have passed since the last one was. The
price is those 300 ms when a member is down. A member also counted as connected when its lane for votes was, while batches
use another. Now both must be open, and the batches are sent again whenever either reopens.

## Rebuilding

A wiped gateway asked for a megabyte of its chain, and waited for a round trip and two hashings of it before it asked for
the next. Larger pages would have saved only the round trips. Asking for ranges of heights would have needed a proof that
a range is empty. So it guesses where the next four pages begin from the span of the last, lets them overlap by an eighth,
and asks different nodes. It still takes only the batch that comes next, so a wrong guess costs time alone.

Across sites, 59 million ids took 65 s. On one busy machine 92 million took 69 s, with the thread that stores runs the
busiest in a shorter run, and a bank with 0.5% of those took 6.5 s. Before, on a quiet one, 108 million had taken 158 and 11 s.

## A hundred banks

The first run had a worst p99 of 145 ms, with fifty gateways on each machine. A profile showed that most of a gateway's work
is the kernel's, for each batch's sends and replies, and most of a member's extra work is one signature check a batch.
About a seventh of the gateways' CPU went to the index, which woke every 10 ms for a handful of ids, and all banks of a
process flushed at the same moment. It now wakes every 100 ms unless there is much to do, and each bank flushes at its own time.

Seven members, eight gateway machines, 60,000 a second, one run each:

| | Median | Worst bank's p99 | Longest | A member's machine, cores | Of those, reading and checking batches |
|---|---|---|---|---|---|
| 30 banks, on four gateway machines | | | | 3.0 and 3.9 | 0.4 to 0.5 |
| 100 banks, 60 s | 66 ms | 86 ms | 152 ms | 3.7 to 6.0 | 0.9 to 1.4 |
| The same with `batch_tick_ms` at 10, 40 s, straight afterwards | 65 ms | 78 ms | 97 ms | 3.3 and 3.4 | 0.7 |

In the second row the process that tunnels each member's traffic took 81 to 92% of a core. The cost follows the number
of batches, and a bank that sends anything needs one for each interval. So it grows with the banks unless the interval does.
The default stays, since a longer one would add to every wait with thirty banks.
