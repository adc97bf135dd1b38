# Reports from running totals and an index

## The problem

Every report read its whole day from the nodes, and a node reads each block whole for each bank. `day positions` took 4.8 s for 3 million
transfers and 25 s for 27.5 million, which is 27 minutes for a day at 20,000/s. A gateway that did not know where the day before had ended first
read the feed from the genesis.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
|---|---|
| Totals for each pair of banks in the certified state | It changes a signed format, adds to every member's execution, and does nothing for statements |
| An index on the nodes | Nothing would prove that an account's list is whole, short of a hash chain for each account in the state |
| The gateway keeps only the heights at which an account moved | A statement of 1,000 entries fetches 1,000 blocks' sections |
| A file for each day, each entry pointing to its account's last | Writes each byte once, but needs a table of heads in memory, and our own checksums and recovery |
| **The gateway follows its proven feed into RocksDB** | |

The feed is already proven to be whole, so totals and an index made from it are too. No message and no signed format changes.

- **It is a cache.** The old path stays for all that the index lacks, so a wipe, damage, a full disk and an upgrade are one case. The index
  begins at the open day and never fills in history. A day that is read from the feed leaves its totals behind.
- **A column family for each day,** so that a closed day is not merged again and is dropped at no cost. There is no log: entries and totals are one
  write, and the families are flushed together.
- **Entries stay for three closed days.** All of them for a year would be 1.9 TB for an average bank (1,333 entries a second), twice its ids.
  Four days are 21 GB, and 480 GB for a bank with 30,000 entries a second all day. Totals are under 1 KB a day.
- **A day's start is searched backwards** from the newest height or a later known day, when that is nearer. So a wiped gateway reads a recent day
  about twice, and not the whole history.
- It is also flushed at each close of a day and every 10,000 heights. This came after the runs below: a quiet gateway that was stopped had saved nothing.
- The follower looks once a second, so that pages are large and few. A report wakes it.

## Measured

`testkit/drills/day-reports`, with 7 members, 2 standbys, 30 banks and 15 million accounts on twelve cores of a machine that was loaded
to three times its cores. One run for each size. The times are those of the largest bank over HTTP. All ways gave the same answers, and the 30 positions
summed to zero.

| The bank's entries in the day | 182,455 | 1,884,437 |
|---|---|---|
| Net positions, first after the close | 31 ms | 27 ms |
| The same again | 9 ms | 8 ms |
| A statement of about 1,000 entries | 20 ms | 19 ms |
| Each as the first call after a kill | 142, 190 ms | 507, 413 ms |
| Each with the index lost, which is the old path | 464, 309 ms | 2,425, 2,252 ms |
| Bytes of index for an entry | 46 | 44 |

After a kill the JVM is cold, and the follower reads again what was not flushed: at most about 16 MB of entries, whatever the day's size. We did not
separate the two.

For a day of 170 million entries, positions are still one read. A statement is one seek in each of a few dozen sorted runs. That is
arithmetic; nothing larger than the table was run.

## What it costs

CPU time by thread over the larger run, which had about 3.8 million transfers and so twice as many entries:

| | Seconds | So |
|---|---|---|
| The followers | 22.5 | 2.9 µs an entry |
| RocksDB's flushes and merges, those of the ids included | 11.1 | At most 1.4 µs an entry. Merging grows with the logarithm of the day |
| The standbys' `history` loops | 6.3 | 1.6 µs a transfer, for all 30 banks |
| The members' `history` loops | 1.8 | A gateway turns to a member when the standbys are slow |

A bank that sends and receives 2,000 transfers a second each spends under 0.02 cores, and one with 15,000 about 0.13. Together it was a fifth of
the gateways' CPU. Checking and decoding the pages is not in these figures. It happens on the gateway's loop, beside payments, and a page can be a megabyte.

**The effect on the p99 is not known.** At 60,000/s the machine was saturated. The worst bank's p99 was 2.9 s without the index and then 1.0 s with it, which
says only that the JVMs were still warming up. In that pair the gateways went from 2.03 to 2.18 cores and the standbys from 1.15 to 1.30.

So the index starts with a bank's first report, as that of holds does, and not with the gateway. A bank that asks every day has it on from
its second. If `day-reports cost` on separate machines shows no loss, `HostedGateway` should call `start` in place of `resume`. If it shows one,
move the decoding of pages off the loop first.

## Not done: the time of an entry

A feed's sections prove heights and not times. A time is in the height's commit, so each section would need that commit and its path in the history:
about 1 KB and some thirty reads for a node, for each block and bank. Cheaper is a page that carries all commits of its span, at 153 bytes
each, and one edge of the history to fold them into. That changes the reply and the nodes' search, and needs a bound for a bank that is seldom in a block.
Asking for each height apart would cost a statement 1,000 certificates. We give no time that is only a node's word.
