# Exactly-once: an index at the gateway, fenced by opening batches

## The problem

A caller who gets no answer must be able to send a transfer again, however late, without paying twice. So somebody has to remember every id. At 20,000 transfers a second that is 1.7 billion ids a day.

| Where the ids live | Cost | Verdict |
|---|---|---|
| In the replicated state | 41 bytes and at least 4 µs of CPU an id (measured below), on each of 54 nodes: 70 GB a day in every state transfer | No |
| The same, for a window of time | A retry after the window pays twice, and an outage is exactly when retries come late | No |
| Nowhere: a sequence number for each account | The bank's systems would have to keep the map from their ids to numbers, which is the same problem without our help | No |
| At the bank's gateway, with the ledger keeping one chain head for each bank | The same cost an id, paid once, by the bank that made it | Chosen |

The risk of the last is a gateway that signs while its index is incomplete: after a crash, from an old disk, or beside a second copy. Kafka meets the same risk by raising a producer's epoch when it starts, which fences earlier instances. The review of its unknown-producer handling (KIP-360) shows how that goes wrong once the broker can forget the producer. Here the fence is an **opening batch**, and the ledger never forgets the bank's last one. A gateway signs only after it has indexed the chain up to its own opening, so its disk can be a cache that is never synced on the way to an answer.

## Proving that nothing is missing

An opening names the previous opening, not the head, so that it applies whatever the old gateway is doing. That leaves a hole: a node that serves history could drop the batches just before an opening, and the batches' own hashes would still link up. So each certified result names the bank's previous result. One certificate then proves a whole page, and a rebuild checks no batch signature. The scenario `aNodeCannotHideBatchesFromAGatewayThatRebuilds` offers every page with one batch left out.

"This id is unused" has the same hole in another place: the gateway may have been superseded without hearing of it. A miss in the index is therefore reported only with a certified head all of whose batches the gateway knows. It costs one round trip.

## The index

Each new id needs a lookup, nearly always a miss, on the gateway's one thread. These runs looked up and inserted 10 million random ids in RocksDB 11.8.1 with its own filters, six runs at once on an otherwise quiet 32-core machine:

| RocksDB alone | ids/s | Miss | Insert | All CPU an id |
|---|---|---|---|---|
| Levelled compaction, filters in the block cache | 344,000 | 2.8 µs | 1.7 µs | 7.1 µs |
| Universal compaction, the same | 345,000 | 2.9 µs | 1.8 µs | 6.2 µs |
| Universal, partitioned filters | 217,000 | 4.6 µs | 1.8 µs | 7.9 µs |
| Universal, filters outside the cache (unbounded) | 443,000 | 2.2 µs | 1.6 µs | 5.5 µs |
| The same with `keyMayExist` | 482,000 | 2.0 µs | 1.5 µs | 5.2 µs |

The first guess, from a figure of 0.8 µs a miss, was that RocksDB's filters would do. But a miss asks every sorted run, and the only variants with bounded memory were the slowest. So one Bloom filter in Java stands in front, with all of an id's bits in one word. With it the first 10 million went at 556,000/s and a miss took 0.4 µs. Universal compaction stayed for its lower CPU; RocksDB's wiki warns that it can need twice the disk space during a full merge.

That moved the limit to the thread that inserts. Two runs of each, in CPU time an id, with the machine heavily loaded:

| Write buffer | Inserting thread | Whole process, without compaction |
|---|---|---|
| Skip list, 8 MB | 2.0, 2.3 µs | 2.5, 2.8 µs |
| The same, keys sorted first | 1.5, 2.2 µs | 2.0, 2.5 µs |
| Hash table, 8 MB | 0.6, 0.6 µs | 2.6, 2.8 µs |
| **Skip list, 2 MB** | 0.8, 0.9 µs | 1.4, 1.4 µs |

With 100 million ids, the 2 MB buffer and a filter that was rebuilt when it fell to 10 bits an id, under the same heavy load:

| Ids so far | ids/s | Mean miss |
|---|---|---|
| 10 million | 456,000 | 1.3 µs |
| 60 million | 581,000 | 1.2 µs |
| 80 million | 263,000 | 3.4 µs |
| 100 million | 317,000 | 1.8 µs |

The slow stretch is a full filter's false positives, each of which costs some 20 µs in RocksDB. The filter is now rebuilt at 14 bits an id; that change has not been measured. The index took 41.4 bytes an id.

The filter is not stored, since that would need a second proof that it matches the index after a crash, and a wrong "never seen" pays twice. It was first rebuilt at each start by a scan of all ids. For 100 million that took 122 s under load, with lookups at 13 to 90 µs meanwhile. Now each write also holds one record with the hashes of its ids, which is in the same atomic batch and so needs no such proof. It costs 8 bytes an id. With 108 million ids, a gateway had the same p99 from about 15 s after its restart as with one million. The scan also checked every block's checksum at each start; now damage shows when a block is read or merged.

The thread that inserts then held one bank to between 320,000 and 500,000 transfers a second, with seconds of waiting. Three quarters of its time were in RocksDB's skip list. Sorting each write's ids, which the table above shows as a small gain with the larger buffer, took it from 1.5 to 1.0 µs an id, and the index alone from 560,000 to 1,000,000 a second, on a busy machine. The number of write buffers went from 8 to 32 at the same time. One bank then held 500,000 a second for 200 s. A vector as the write buffer was not tried: each retry of a recent id would have to sort it. Ids now reach RocksDB in [far larger sorted runs](largest-bank.md), and the filter is renewed at 20 bits an id.

There is no write-ahead log. The marker travels in the same write buffer as its ids, and RocksDB makes buffers durable in order. One way to break that was found by reading the code: if a write failed and the next succeeded, the marker would have passed over the gap. A failed write now fails all later ones.

## Between a certificate and the answer

Callers are answered when the 2f+1st matching COMMIT is checked. Ids stay in a table in memory until the index has them, so neither a write nor a compaction is on that path. A slow index shows as `overloaded`.

A busy gateway signs every 6 ms. The first choice was 4 ms, reasoned from 30 banks sending 7,500 batches a second at a signature check of about 35 µs on every node. Across sites, 6 ms measured better.

A new life, for a new key or a damaged index, keeps its callers waiting and looks their ids up again once it has opened. Under 20,000 transfers a second over HTTP, on a machine with a load average near 100, a new payment key kept the gateway opening for 65 ms, and a takeover for 71 ms. That run also rotated the gateway key, restored a backup, killed the writer twice, and wiped it while a core node died. Each of its 1,354,000 ids was on the ledger once, with the outcome that its caller had been given.

## Sources

- [KIP-360: Improve handling of unknown producer](https://cwiki.apache.org/confluence/pages/diffpagesbyversion.action?pageId=89068820&originalVersion=2&revisedVersion=9), read in part
- [Universal Compaction](https://github.com/facebook/rocksdb/wiki/Universal-Compaction), RocksDB wiki, read in part
