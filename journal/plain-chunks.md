# What a payment by message costs in the gateway's store

## The problem

In the drill `sites` at 10,000 payments a second, a gateway spent 1.16 ms on a payment, and about a fifth of that in its store. The largest part was deflating the texts of [the mirror](mirror.md).
Each page of offers ends a chunk, since it [waits for a sync](bugs/offer-handed-out-unsynced.md). Pages were about to become more frequent, and a chunk of a few texts deflates poorly.

**The aim was to halve the store's cost, and it was missed.** The disk now takes less, and the processor about the same.

## The choice

| Way | Result |
|---|---|
| Deflate each chunk, as before | The bytes on disk grow as pages shrink |
| **Store a chunk of under 48 KiB as one plain block of zlib, and let RocksDB compress blocks of 64 KiB with Zstandard** | Chosen. The format is unchanged. A chunk is deflated when a twin fetches it, since that line is narrow |
| Store all chunks plain | Not built. A bank with 15,000 texts a second would fill its write buffer every second |
| Zstandard with a dictionary for each text | Not built. It needs a second native library |

Plain texts fill the write buffer sooner, so that grew from 16 to 32 MiB for each bank.

`RecordCosts` with texts of 1.2 KB gave these figures for a row, in three runs of each build in turn. The times are those of all threads but the writer's. They include the sync and the JIT, on a machine with a load of 60 to 80.

| Texts on a page | Bytes before | Bytes now | µs before | µs now |
|---|---|---|---|---|
| 3 | 668 | 417 | 139, 149, 130 | 157, 158, 144 |
| 10 | 500 | 395 | 76, 63, 68 | 46, 80, 42 |

So it shows no gain in time at three texts, and an uncertain one at ten. These are percentages of the gateways' CPU in one profile of the whole drill before, and one after. The second also has the new threading, with more frequent pages. Both runs took about 1.15 ms for a payment.

| | Before | After |
|---|---|---|
| Making chunks | 3.2 | 1.0, of which 0.8 deflates the full ones |
| Writing them | 1.1 | 1.6 |
| Syncs | 2.1 | 2.6 |
| The record's steps | 3.4 | 3.3 |
| Looking up an offer's id | 1.8 | 2.7 |
| RocksDB's own threads | 2.6 | About 3 |

**The wrong guess** was that a plain byte is nearly free. It is copied into a batch, the log, the page cache and the write buffer, and each of those is cold. That takes back about half of the gain.

## Smaller changes

| Change | By itself |
|---|---|
| The record's step no longer asks the store whether more facts have come | That was 0.1% at full load, and 0.6% and 1.3% at writers and spares with 1,000 payments a second. It is gone from the profile |
| The record steps every 100 ms, and not every 20, while no caller waits | Not measured |
| The filters of small files are pinned | Finding a filter's part went from 39% to 28% of the filters' time. `RecordCosts` shows nothing: 15.3, 18.3 and 17.4 µs a row without it, and 18.1, 16.6 and 15.3 with it |
| A plain chunk is built in one array | The mirror's share of the garbage went from 4.2% to 1.8% |
| A backup's cipher no longer writes over its input, which made the JDK copy that | The copies were 3.8% of the garbage while backups ran. It was not measured again |
| A backup's file is written in steps of 64 KiB, and not 8 | Not measured. Writing was 0.5% |
| A twin's fetch reads by key, and scans only to pass a gap | The scans were 0.8% at 1,000 payments a second with spares. It was not measured again |
| A gateway names its disk once, and not every second | That was 0.9% with many idle twins. It was not measured again |

Two faults came to light on the way: [the mirror's files](bugs/a-file-for-each-backup.md) and [old credits under overload](bugs/page-of-credits-looked-up-again.md).

## What stands in the way

**A sync for each page.** Each bank has a log of its own, so banks cannot share one. These are µs for 4 KiB on ext4 with no journal, from 1,000 calls in a loop.

| | CPU | Wall |
|---|---|---|
| Append and `fdatasync`, as RocksDB does | 159 | 830 |
| Overwrite and `fdatasync` | 78 | 501 |
| Overwrite with `O_DIRECT` and `O_DSYNC` | 74 | 482 |

Overwriting would halve it. RocksDB can recycle its logs, but to our knowledge not beside writes that skip the log, as the views' do. That was not tried. A ring file in front of the log would do the same, and all banks of a process could share it.
It was not built, since it adds a second path of recovery for data that cannot be replaced, and no test here drops unsynced writes under the record.

**Four look-ups of keys that are not there.** They take about 10 µs each, mostly in the filters of several files. `multiGet` [gains little](one-store.md#wrong-guesses). A filter in memory would remove them in a short drill,
but at 300 payments a second each way a bank has over 700 million names in the record's 14 days. Such a filter needs a budget and a saved copy, as that of the ids has.
