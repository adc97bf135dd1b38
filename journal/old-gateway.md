# An old gateway as quick as a new one

The filter in front of a gateway's ids stopped growing at 256 MB, or 100 million ids. A bank that sends 50,000 a second is there in 33 minutes. With 500 million the p99 had gone from 82 to 104 ms, and to 202 with a cold cache.

## What grew

`testkit/drills/old-gateway` wrote 500 million random ids as nine sorted runs, 22 GB in 68 s. It then looked up and added 3 million new ones, in batches of 500, with a heap of 2,816 MiB. The machine was loaded with four to eight times its cores and the runs had low priority, so counts and CPU times mean more than waits. There were two runs before the change and four after. A third run before it was ended after 150 s, of which its start took 128.

| | Before, empty | Before, 500 million | After, empty | After, 500 million |
|---|---|---|---|---|
| Lookups in RocksDB, for a million new ids | 1,200 | 194,000 to 199,000 | 200 to 250 | 7 to 10 |
| Reads from files, for a million, with those of merges | 130 | 300,000 to 330,000 | 70 | 3,500 to 14,000 |
| CPU of the thread that finds, for each id | 98 to 122 ns | 3,200 to 3,400 ns | 76 to 106 ns | 134 to 189 ns |
| CPU of the process, for each id | 1.4 to 1.5 µs | 17.5 µs | 1.5 to 1.6 µs | 1.5 to 2.3 µs |
| Start, until the filter serves | 0.05 to 0.2 s | 20 to 21 s | 0.1 to 0.2 s | 2.5, 4 and 21 s |
| CPU of that start | 0.03 to 0.05 s | 23 to 26 s | 0.05 to 0.1 s | 2.7 to 5.7 s |

Merging was left alone. Over 20 million new ids it wrote 95 bytes for each in the empty index and 121 in the old one. That is too short to meet a merge of the largest runs, and by arithmetic each sixfold growth rewrites every id once more.

## What was chosen

- **A large filter lies outside the heap, and goes on growing.** This removes the lookups. The banks of a process share one allowance, and a small bank's filter is an array on the heap, as before. A reader that meets freed memory gets an exception, and asks RocksDB.
- **An id sets twelve bits in four words,** where it set five in one. In the empty index, where nothing else changed, that alone passes a fifth as many ids. Twelve are too many once memory has run out, so a crowded filter is built once more, with four.
- **It is saved** whenever the copy lacks an eighth of the ids and at least 17 million, so a small bank never writes one. This alone shortens the start, and by arithmetic writes up to 36 bytes for each new id. The index is made durable first. The copy is used only if its checksum holds and the log has the same salted hash at the same count, and the log then supplies the rest. Removing either check fails `OldIndexTest` with a missed id. Release 3.0.0 ignores the file, and the log covers what that release adds.

Three other designs were rejected on paper. A larger heap would have to be set for each bank's age. A filter in a mapped file has every page dirtied within seconds, so the kernel would rewrite gigabytes twice a minute. Sealed filters, one for each 64 million ids, need no rebuilding, but a new id would ask 67 more of them each day.

## The main job

One build ran two copies of a cluster in turn on 32 cores: seven members, 30 banks, 60,000 transfers a second, 20 s of warm-up and 15 s measured, with no fault and no backup. In one copy the largest bank had 500 million made-up ids, in 24 GB. No answer was wrong.

| Run | Ids | p50 | p99 | Worst bank's p99 | The machine's wait for its host's CPUs |
|---|---|---|---|---|---|
| 1 | None | 64.7 ms | 177 ms | 195 ms | 487 s |
| 2 | 500 million | 20.7 | 54 | 62 | 190 |
| 3 | None | 13.8 | 35 | 41 | 46 |
| 4 | 500 million | 12.0 | 28 | 36 | 1 |
| 5 | None | 11.8 | 23 | 26 | 4 |
| 6 | 500 million | 13.5 | 30 | 34 | 6 |

The first three say more of the host than of the index. In the quiet ones the old gateway's cluster is 8 to 10 ms worse, against a single run, and the old bank was never the worst. That is too few to call them equal, and too short to meet a large merge. A first attempt failed because it waited only two minutes for the filter: a running gateway builds it from about 4 million ids a second, less than half as many as the drill.

## What is left

Building from the log got slower, since each id now misses the processor's caches: 48 s against 20, and 80 s in a run on a fuller machine. It happens after a restore or an upgrade, and in the background each time the filter grows by four fifths. Huge pages cut its CPU from 42 to 33 s in one run, which was too little to pursue. Backups do not hold the copy.

The wall has moved, and has not gone. At 50,000 a second a machine of 64 GiB is crowded after three days. Beyond that only ids that carry their time can help, and perhaps [a horizon](id-horizon.md).
