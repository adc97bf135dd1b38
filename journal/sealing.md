# Sealing old blocks

## The problem

A stored transfer took 80 to 115 bytes, of which 39 are the transfer. At 20,000/s that is 50 to 73 TB a year, in one folder on
each of 14 nodes. [The first log](storage.md#size) let every record stand alone, so each repeated hashes that follow from the one before.

## What to leave out

| Option | Verdict |
|---|---|
| A general compressor | On a log of 83 bytes a transfer, `zstd -3` left 59% and `gzip -1` 66%. A hash looks random to them. Packing leaves 35% |
| Store only the batches, and replay for the results | The least, but a receipt or a feed page would need the state of its height. Not built |
| A certificate only now and then | Saves 1 to 4 bytes. Receipts grow by a path, and the evidence of an old fork is gone. Not built |
| Leave out the hashes that a reader can compute, and narrow the numbers | Chosen. Every record comes back byte for byte, so no other format and no peer changes |
| Pack on the way into the log | It would put hashing on the storage loop, and make every follower and restart unpack. Recent blocks stay as they were |

| Blocks | Transfers in a batch, and in a block | Bytes in the log | Sealed |
|---|---|---|---|
| `bench --rate 20000` on seven members | 9.6 and 339 | 83.2 | 29.1 |
| Its second half | 7.6 and 241 | 91.6 | 31.4 |
| The same with `--batch 4`, overloaded | 3.7 and 1,155 | 110.0 | 39.7 |
| Generated, with random ids and uniform accounts | 6 and 78 | 115.9 | 47.7 |
| The same | 4 and 80 | 131.7 | **53.1** |
| An empty block | | 1,066 | 362 |

The fourth row has the size of the worst hour that we had seen, with nothing to exploit. We did not measure each omission by itself.

**The benchmark flatters it.** Half of each of its ids is a counter, which the code for ids finds. Random ids cost 7 bytes more, by arithmetic.
All its accounts open with one balance, and we do not exploit that: a balance is guessed only from the same account's last one.

What is left is the id, 16 bytes, and the batch's signature, 64 bytes over its transfers. With random ids and batches of four
those are 32 bytes before the transfer says anything, so 36 is out of reach there without aggregating signatures.

## Trusting the packer

The packer hashes nothing. It assumes that a batch's predecessor is the last applied batch, and so on. It then unpacks its own
frame and compares, and keeps the records as they are if one byte differs. So a rule that we got wrong, or that changes, costs
space and never data, and the read-back that we wanted anyway is the only hashing. A test demands that blocks of every kind
do get packed, or a wrong rule would pass in silence.

Sealing took 1.4 µs of CPU a transfer, on a machine with three times more load than cores. At 60,000/s that was 8% of a member's CPU. Two
thirds of it are the unpacking. The table of balances looked like a fifth in a profile, but one an eighth of its size cost 0.2 bytes and
gained nothing that we could resolve. A member that prunes seals nothing.

Frames are 1 MiB of records. Each repeats about 4 KB of keys and heads, and a receipt unpacks one.

## Lanes

A gateway that rebuilds its index wants one bank's batches. Unpacking whole frames would have doubled its cost, so each bank's batches
have a stream of their own. For the smallest of 30 banks that takes 17 to 34 ns for each transfer in the frame, against 1,000 to 1,500 for all of it.
The frame is still read and hashed whole, so the cost still follows everyone's history, some thirty times more cheaply.
A hash for each lane would end that, at 1 KB a frame. Feeds get no such gain, since a bank's entries lie in every lane.

## The object store

| Question | Choice, and why |
|---|---|
| Seal straight into the store? | No: into the data folder first. That is the default anyway, an outage then costs the sealed size, and a node that gets a store later moves what it has by the same path |
| Blocking calls or callbacks? | Blocking, on loops of their own. Sealing, custody and reading old blocks each have one, so none waits for another's timeout. The log takes a lock for one record at a time |
| Which library? | Amazon's, without its Netty client. MinIO's would bring OkHttp, Kotlin and a second Jackson. It is 36 jars and 11.5 MB, and none of it runs until a store is first called. Having them on the class path cost a command 20 ms of CPU |
| What is a bad read worth? | It marks the segment, and deletes nothing. Had five stores lied about one segment for a moment, forgetting it would have lost it |
| An entry in memory for each segment? | A year is 480,000 of them, or about 100 MB. They lie in pages on disk, and only a summary of each stays in memory |
| How does a wiped archive trust its store? | Checking a year against certificates takes weeks. It signs its pages instead, and the scan does the reading later |
| Names | After the content, and nothing is deleted. So a node with an old disk, or a second node, overwrites nothing |

An idle bank's gateway asks for its chain from an old height, though all that it lacks is recent. With every store slow, that would have
delayed a failover. So each search first tries the log, whose first finding shows whether anything earlier is missing.

## The audit

`--resume` is not the default. The released command reads everything, and people run it to find old damage. The checkpoint is also no
part of the data folder, where the audited party could plant one of its own snapshots.

## What went wrong

- The scan for damage followed the newest segment and never came round, just as [the log's scrubber once did](storage.md#what-went-wrong). A simulated
  archive did not notice a deleted object. A pass now fixes its end.
- A wiped archive began to fetch from its peers a second before it had read its own list. What it then sealed overlapped the stored segments,
  and kept them out. It now asks the store first.
- Checking a segment frame by frame made ten calls to the store a second, and each cost more than its hashing. It now reads 4 MiB at a time.
- The block index's own file was never compacted, so a start would have replayed some millions of dropped entries a year, on pruning nodes too.
  Dropping one file also walked every entry. We found both by reading.
- A backup that met a dropped log file kept the older ones, and the hole would have passed for damage.

## Two sizes

[The manual](release-2-figures.md#a-long-history) has the table. What it leaves open:

- **A refill from peers** is serial: the source unpacks a page, then the asker checks it, then asks for the next. Of 217 s the source's loop worked 63 and the
  sealing 84. Two pages under way, or two sources, should about double it. We left it, since the node's own store now covers a lost disk.
- **A full audit** is no faster than it was, and unpacking adds about a fifth to its CPU. We did not compare the two builds in turn.
- **A start** reads the head of one file for each page, which is 0.5 s for a year on that crowded machine. One file of summaries would end that.
- **The p99 beside sealing** missed our 10% here. Seven members at 60,000/s on twelve crowded cores sealed and uploaded, and then lost their store.
  The median of each second's worst p99 was 155 ms before the first seal, 194 while sealing and uploading, and 135 while sealing with the store
  down. The machine's other load fell from 89 to 51 meanwhile, so that run shows only that nothing was wrong or unfinished. With four members there were quiet
  seconds throughout: 28 ms in 58 of them against 46 in 60 busy ones, and with the store down 35 in 17 against 49 in 35. All four sealed at once, on one disk and with
  about three quarters of the cores in use. We do not know whether the CPU, the garbage or the syncs cost it. Next we would seal evenly instead of in
  bursts of a quarter of a core, and have each member begin at its own time, as snapshots do.
