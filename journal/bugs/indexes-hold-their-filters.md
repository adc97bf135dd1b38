# A gateway's memory grew with its indexes of credits and holds

**Found by** a soak in which a writer's resident memory still rose by 7 MB a minute after 20 minutes.

**What grows.** We repeated it on 5.0.0 with native memory tracking, for five banks at 1,500 transfers and 40 messages a second.

| Minute | 6 | 10 | 14 | 18 |
|---|---|---|---|---|
| Resident heap, MB, of a limit of 1,700 | 1,490 | 1,504 | 1,530 | 1,527 |
| The JVM's other committed memory | 287 | 297 | 300 | 298 |
| Anonymous resident memory outside the heap | 378 | 400 | 402 | 421 |

The live heap was 65 MB at minute 12 and 70 MB at minute 20. Right after a forced collection the resident heap was anything from 134 to 567 MB, so a rise between two such readings says little. Outside the JVM about 3 MB a minute were added, which we take to be RocksDB's write buffers and caches filling. Their limits are 384 MiB for ids and 32 MiB for credits, and the run was too short to reach them.

**The part with no limit,** found by reading and too small to see in that run. The indexes of credits and holds had RocksDB's default, which keeps each table's filter and index in memory outside the cache. That is 1.25 bytes for each key of credits, and more for the indexes, for ever.

**Fix.** All four of a gateway's databases take their layout from `RocksTables`, which reads filters and indexes in parts, within the cache.

**Cost.** Once the filters outgrow the cache, a look-up reads a part of each from the file. That was not measured.

**Test.** `RocksTablesTest` compares RocksDB's own count of that memory under both layouts.
