# A record of payments by message

## The problem

The [engine for messages](engine.md) was replaced whole. Its simulator has no real threads, no RocksDB and no process of 5.0.0. The fault run, `chaos`, has all three but
sends no offers, and the drill `upgrade` has payees that accept everything and no copies, returns or recalls.

## Options

| Way | What it gave |
|---|---|
| Adopt the study's load and checker | They replay the whole ledger on a model, and they were used for two runs below. They are 1,600 dense lines with no types, need root and `nft`, and repeat most of `chaos` |
| Derive each id in the checker | The checker would share the product's idea of a copy, which is what it has to judge |
| **Give each payment accounts of its own** | Chosen, as the drill `message-record`. All that a payment, its copies, other banks' offers of it and its returns have moved is then found by an account's number |

The senders are a closed loop, so the drill judges answers and no waits. It cuts no connection, damages no file and does not check deadlines against ledger time.

After each sound run it spoils the record in 17 ways, and fails if the check misses one. So a run that has no paid return, say, does not pass for lack of evidence.

## The runs

All had four members, gateways with heaps of 1 GB and only the first compiler, on a machine with a load of 60 to 250.

| Load | Builds | Seconds | Faults | Recorded | Result |
|---|---|---|---|---|---|
| The study's | This one | 120 | 29, with cuts, wipes and damaged indexes | 42,505 calls, 32,240 ids | All held |
| The study's | Mixed | 150 | 39, of which 5 changed a gateway's build | 61,331 calls, 42,987 ids | One recall had not come. See below |
| `message-record --mixed` | Mixed | 150 | 31, of which 4 changed a gateway's build, and 20 of payees' systems | 49,770 answers, 5,290 transfers | All held |
| `message-record --seed 2` | This one | 120 | 19, and 17 of payees' systems | 49,364 answers, 5,052 transfers | All held |
| `message-record --mixed --seed 3`, after the cures below | Mixed | 120 | 22, of which 4 changed a gateway's build, and 19 of payees' systems | 31,206 answers, 3,607 transfers | All held |

The recall was `pending` at a gateway that was killed 0.4 s later and started on 5.0.0, where it stayed. The manual asks for SIGTERM before going back, and says that
such a message is delivered at the next upgrade. A run of just that case bore this out.

Twenty seconds after the run with seed 2, a histogram of each gateway's heap showed no class of the engine with over 40 live objects, but for ended offers, the keys of
unacknowledged pages and taken messages' names, which are bounded, and what there is one of for each bank or shard.

## What was wrong in the check

Its first form wanted a place with every `RJCT`, and so reported 122 breaches. All were answers of `id_reused`, to other content under a used id, which has no operation of its own.
The check now excuses only that reason, and in return wants its cause in the record: another content from the same bank. Any other `AM05` needs a copy that has paid.
The same record was checked again.

## What reading found

The records met neither of these: [a row that overtook a failed read](bugs/row-overtakes-a-failed-read.md), and [an old credit that made an inbox forget newer ones](bugs/old-credit-shrinks-a-gap.md).

## An end that is not explained

In one run of `OldIdsTest`, on the fixture of 4.0.0, the gateway's process refused connections during the last `offerAgain`, about 15 s after it had started with an empty folder.
The spares of both banks had just taken over. Its log was not kept, and the kernel had killed nothing for memory. Five more runs of that case, with their logs kept, did not show it.
It may have been a crash, or a signal from outside the test. If it comes again, read `gateway-1/log` in the folder that `./meridian test` keeps.
