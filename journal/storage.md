# The logs on disk

## Telling a torn tail from damage

After a power loss the end of a log may fail its checksum, and cutting it off is right. The same failure in a synced
record means that a vote may have been forgotten, and cutting it off could make an honest node sign twice. A reading
group's summary of "Protocol-Aware Recovery for Consensus-Based Storage" (charap.co) makes the general point: the ad hoc
ways of treating a damaged log cost either safety or liveness. So the log has to know how far it was synced.

| Option | Verdict |
|---|---|
| Any bad record is the tail | Forgets votes in silence |
| A good record after a bad one means damage | Unsynced writes may survive out of order, so it fences healthy nodes. It misses damage to the last record |
| A marker appended after each sync | No extra page to write, but a zeroed or truncated tail takes the marker with it |
| A mark in a separate file, never synced | Free, but a power loss can set it back by as long as the kernel delays writing |
| A mark in the segment's header, made durable by the next sync | Chosen. It is wrong only about the last group, and only if damage and a power loss coincide |

The time for appending 4 KB and syncing, over 2,000 interleaved rounds on a virtual machine that was heavily loaded:

| File | p50 ms | p99 ms |
|---|---|---|
| Growing, with the mark | 0.47 | 1.13 |
| Zero-filled, with the mark | 0.20 | 0.68 |
| Zero-filled, without | 0.17 | 0.53 |

So the signing journal reuses and zero-fills its segments, and the mark costs it 0.03 ms. The block log does neither: no
client waits for its syncs, and zero-filling would double its writes.

Reusing files brings two hazards. Old records are still there, and a bank chooses most of the bytes in them, so every
checksum covers a random salt. And a record from beyond a tear could reappear once new records of the same size lead up
to it, so each life of a process starts a new segment. `RecordLogTest` cuts the power 3,000 times with equal-sized records.

## Finding a block

At 250 blocks a second, a position for each height would be 170 MB of memory a day. The index keeps one entry for a
stretch of up to 4,096 blocks instead, and walks a stretch when it is first read. An embedded key-value store would
rewrite, in compaction, data that is already in order.

A gateway asks for its bank's next batch after some height. For a bank that was idle for a week, that would have meant
reading the week. Each stretch therefore notes which banks it concerns, in two bits a bank.

## Size

Over 8.3 million transfers in 211,000 batches and 13,900 blocks, the log took 63.6 bytes a transfer: 42.7 for the
batches, and the rest for results, certificates and headers. A run at 20,000/s, with smaller blocks, took 81. An empty
block takes 1,157 bytes. Much of the overhead is hashes that follow from the previous block. Dropping them would make
each record depend on the one before, and today any record can be served, checked or lost by itself. [Sealing](sealing.md) now does that for old blocks.

## What went wrong

- A search for a bank's next batch stopped after 8 MB once it had found any block, and the block of the bank's last batch
  counted. A quiet bank on a busy ledger could never have got further. We found this by reading the code.
- The scrubber followed the end of the log, and the chain grew faster than it read, so it never came back to old blocks.
  A pass now fixes its last height when it begins.
- A backup with a damaged first block passed its check, as a backup of no blocks: opening a log passes over damage, so
  that a node can refetch it. A backup now records what it held, and every later check compares.
