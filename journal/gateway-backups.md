# A gateway with a year of ids: backups, rebuilds and lookups

## The problem

A gateway signs only once its index has every id of its bank. With no backup that took 25.8 s after 27.5 million transfers, whatever the bank's size, which is days after a year. Backups were made by hand and were whole copies. And the filter in front of the index is full at about 100 million ids, which the largest bank reaches in six hours.

All figures are from one 32-core machine that other work loaded with two to five times its cores, so they are slower than a bank would see.

## What a backup is made of

| Option | Stored | Restore of 100 million ids | Verdict |
|---|---|---|---|
| A log of the ids, in the order of the chain | Each once | They must be sorted into RocksDB again: 69 s for 92 million was measured for that work in a rebuild | No. It was not built |
| RocksDB's own backup engine | New table files | A copy | No: in Java it writes only to a folder, and its checksums are not signed |
| **The table files, in pieces named by their hashes** | New table files, and again after each merge | A copy, on eight threads | Chosen |

The price is that a merge's output is stored again. Merges join six runs or more, so an id is stored about once for each factor of six between a minute's ids and all of them: by arithmetic, eight times in a year. The largest merge rewrites most of the index, and the backup's age grows until that is stored.

The gateway was killed, its data folder deleted and the store's files dropped from the page cache. Each time runs from the start command to a new certificate, on a generated index of random ids. Two ids from before each wipe came back as replays.

| Ids | Store | First backup | Pays again after | Of which the copy | Load average |
|---|---|---|---|---|---|
| 10 million, 0.5 GB | Folder | 11 s | 4.5, 4.5, 4.5 s | 1.0 to 1.1 s | 160 |
| 100 million, 5 GB | Folder | 94 s | 18.9, 16.6, 16.0 s | 14 to 16 s | 100 to 120 |
| 10 million | SeaweedFS on the same cores and disk | 28 s | 10.8, 12.4, 9.6 s | 5 to 8 s | 200 |
| 100 million | The same | 135 s | 33.9, 24.3, 36.1 s | 21 to 32 s | 60 to 80 |

The target was 30 s and the goal 10. The folder meets the target, and the server missed it in two runs of three. The disk read 1.1 GB/s and wrote 0.85 with one stream, so on one disk the copy cannot take much under 10 s. Where the server's further time goes was not profiled. Larger reads than 4 MiB, and more than eight at once, are the first things to try. A restore grows with the index, so the way to a flat time would be to pay from the store's files while they are still being copied.

## What a restore may trust

A checksum finds damage, but a store that lies can offer a well-formed index that lacks one id, under a marker that is truly on the chain. The ledger cannot tell, short of a rebuild, and the retry of that id pays twice. So the list of hashes is signed.

| Key | Verdict |
|---|---|
| The gateway key | No: its thief cannot pay today, and could then cause a double payment |
| The salt file's secret | No: it outlives every rotation, and the SDK has none |
| **The payment key in use** | Whoever holds it can pay twice anyway. A replaced key may be a thief's, so its backups are not trusted, and the gateway signs a new list at once. No piece moves |

What is left to a liar is to offer an old backup or none. The chain covers both: the next batch must name the restored marker's result.

One case was missed at first, and found by reading the restart ceremony. A bank that abandons its branch sets its gateways' data aside, and they would have restored that very branch. The chain would have shown it, but only once the ledger had passed that branch's height. A manifest now names the last ceremony that its gateway knew.

## Two gateways and no lock

Object stores have no lock that all of them share. A folder for each gateway needs a name that a copied disk does not duplicate, and makes a restored gateway store everything again. So pieces are shared, and the manifest is published *first*, also by a gateway that restores. Whoever tidies up lists the pieces, then reads the manifests, and removes only pieces that none names. That left [one race](bugs/piece-removed-under-a-backup.md), which a list of what is being removed has closed.

A manifest goes only when a whole backup reaches as far along the chain. Without that rule, a gateway that rebuilds a damaged index would replace a year's backup with its first minute.

## A small bank's rebuild

Sealed frames let a node unpack one bank's share, but it still read and hashed each frame, and a bank that pays twice a second is in all of them. Options:

| Option | Verdict |
|---|---|
| A hash for each bank's share of a frame | Fewer bytes, but two calls to the store for each frame in place of one |
| Segments laid out bank by bank | One old receipt would need 30 reads |
| **A second copy of a small bank's batches in each segment** | One read a segment. At most 1/16 more room, and none where every bank is large |

One bank had 3,000 transfers, each alone in its batch, among another's. Segments and frames had their real sizes, and the store was in memory:

| Transfers in all | Read without extracts | With | The segments grew by |
|---|---|---|---|
| 3 million | 66 MB, 169 reads, 60 ms of CPU | 1.5 MB, 4 reads, 4 ms | 1.4% |
| 30 million | 660 MB, 1,680 reads, 508 ms | 1.1 MB, 26 reads, 4 ms | 0.1% |

A bank that is too large for an extract has about 28 batches or more in each frame, so a frame's 0.3 ms is about 10 µs for each. Its reads still are everyone's bytes, up to 32 times its own.

## Far more ids than the filter holds

With 500 million ids the filter has four bits for each, and by arithmetic passes a sixth of all new ids. RocksDB then asks ten sorted runs, whose own filters (625 MB) exceed its cache. One such miss took 75 µs with the files partly cached, and 800 µs from the disk. The loop made them one after another. The preloading that existed for resent files kept only hits, so each miss was made twice.

Four banks sent 60,000/s over HTTP at once, each through its own process with a heap of 2,816 MiB, so that all met the same crowded host. One had 500 million generated ids in ten runs and sent 15,000/s. One had 50 million, and two had none. To fit the disk, the ids were random groups of 16 neighbours. Each row is one run of 20 s, as the median and the p99 in ms:

| Lookups | 500 million | 50 million | None, at 13,800/s | p99 of the first over the last |
|---|---|---|---|---|
| On the loop, on 12 reserved cores | 64, 141 | 39, 80 | 40, 76 | 1.86 |
| Begun on 32 threads as a call arrives, and the loop waits for them; reserved cores | 74, 154 | 47, 91 | 45, 89 | 1.73 |
| **The same, but the loop asks again rather than wait;** load average 30 to 65 | 36, 104 | 32, 83 | 32, 82 | 1.26 |
| The same, load average 110 | 60, 139 | 45, 90 | 44, 85 | 1.63 |
| The same, with the files dropped from the page cache every 2 s | 90, 202 | 48, 100 | 46, 91 | 2.22 |

Waiting for the helpers gained next to nothing. The likely cause is that on a full host a helper loses its core, and the loop then waits with it. Without waiting, an idle loop does its own lookups, and one that falls behind finds them done. With a cold index and a filter of one bit an id, lookups on the loop had served about 4,000 transfers a second. The last row keeps up with 15,000, though with the larger filter.

**The target of 10% is missed** in every run, and the runs differ too much to put a figure on the gain. The gateway used 30 to 50 µs more CPU for each transfer, on a host that had none to spare, so a machine of its own should do better. That was not measured. An absence that was looked up ahead counts only if RocksDB has not been written to since; otherwise an id could be missed on its way there from the recent ones.

For a year, no memory holds a filter: the largest bank's would be 200 GB. Each random id then costs a read in each large run. Fewer runs, as with levelled compaction, would make that one or two, at the price of more merging and so of larger backups. That is the next design to try. The filter took 25 s to build for 500 million ids at each start, while payments went on. It now [grows, and is saved](old-gateway.md).
