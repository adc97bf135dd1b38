# A fault run that knows only the interface

## The problem

The simulator runs no sockets, TLS, HTTP, RocksDB or threads, and its checker knows the protocol. A second check had to
share neither blind spot, and had to last 15 minutes at 60,000 transfers a second, which is 54 million.

## Choices

**Check against the ledger's own order.** Every certified answer names a height and an index, so there is no order to
search for, as a general test of linearizability must. One replay of an export decides every outcome and read. What
remains is that the order respects time: a new transfer must lie above every height that had been heard of when it was
sent.

**Record serial numbers, not transfers.** Ids and fields follow from the bank and a serial number, and equal answers to
neighbours are one span. In 40 s at 60,000/s the events took 16 MB and the compressed export 64 MB. One line for each
transfer was not tried.

**Keep holds and funding on accounts of their own.** The export lists only transfers and cancels, so a posted hold would
break the replay. Scripts on fresh accounts know each right answer instead.

**Let the cluster recover between episodes.** Freely overlapping faults would soon wipe more than f members, where
nothing is promised. The price is that overlaps occur only as an episode plans them.

## Evidence that it can fail

Besides the doctored records of `VerdictTest`, a real cluster was stopped under traffic and all its nodes and its gateway
were put back to an earlier copy, which is outside the fault model. The run reported seven promises broken, among them
19,218 failed checks for lost outcomes and 36 reads that went back.

## What it found

No wrong answer in any run. All ran on a shared 32-core machine at a load average of up to 170.

Seed 8 reported that one bank had no service for the run's first 11.1 s, before any fault. The tester itself was starved
and made that bank's first call only after 2.0 s, so the checker was wrong to count from zero, and now counts from the
first call. The remaining 9.1 s were real: with cold JVMs on starved cores, eight honest leaders were deposed in 15 s, most
of them as slow.

Seed 9 reported a cheat that was proved only after 62.7 s. The drill `skip` shows its denial to one member, and that
happened to be the member that was drilled to conceal evidence. It held the proof after 1.4 s, and a watcher had it
0.5 s after the concealing ended. No protocol can expose a signature that only an accomplice has seen, so the episode was
wrong. The run now uses `whisper-skip`, which names its one witness, and picks an honest member for that.
