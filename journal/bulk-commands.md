# A million rows from the command line

## The problem

`submit` of a million rows from one bank took 21 s, and 26 s when sent again. `day positions` took 19 s.

## Keeping a file's order

Each request waited for the certificates of the one before, so reading JSON, the ledger and writing JSON took turns.

| Option | Why not, or why |
|---|---|
| Larger requests | The stages still take turns |
| Send the next once the gateway has accepted one | A restart can void the first after that, and the second then overtakes it |
| Name the last id of the request before | That id may be known from an earlier row or a cancel, while the rest was refused |
| **A label on each request, and the label that it follows** | Chosen. A gateway forgets all labels with each opening, so what was voided holds up what follows |

Six requests of 8,192 rows are now under way. A file of 600,000 rows, each spending what the one before had brought,
applied once and in order while its gateway was killed three times and wiped once. The first try of that showed an older
fault: `submit` waited for a gateway that was down, and gave up at the 503 of one that was starting.

## The rest

| Cost | Change |
|---|---|
| A known id took RocksDB 9 µs, all on the gateway's loop | The likely ones of a large request are fetched on several cores |
| For each bank's feed, a node hashed every operation of every block | It lists entries from the stored bytes. The reader checks them anyway |
| `feed` built a tree of each page, and then asked for the next | It streams one while the next is fetched |

A first heap of 4% of the memory was meant to save collections. In a virtual machine it made a dry run take 9.5 s instead
of 5.6, which we put down to touching fresh memory, so it was taken out.

One 8-core machine that ran the command, the gateways and seven members, one run each. "After" still had that heap.

| Seconds | Before | After |
|---|---|---|
| `submit` from one bank | 25.4 | 21.4 |
| The same file again | 29.7 | 18.0 |
| `submit` from all banks | 19.6 | 15.8 |
| `day positions`; the first figure is from another such machine | 18.8 | 4.0 |

`submit` gained less than we expected, because that machine has no CPU to spare. In a profile on eight cores, seven cold
members took 84 CPU-seconds for the million, the gateway 21 and the command 14. With the members on machines of their own,
20 ms apart, the three took 11.0, 9.9 and 9.1 s, of which reading and printing the file are 4. A third of the command's CPU
is the compilers'.

## The command's own cost

Of the command's 7 CPU-seconds for a million rows, the optimising compiler took 1.9, the collector 1.2, and the main
thread 1.9 for starting, reading and printing.

| Tried | Result |
|---|---|
| Five numbers for each row, in pages | Kept. The collector has little to copy |
| Printing a row once its answer is final, and dropping the answer | Kept. Printing overlaps sending |
| A young heap of 128 MB | Kept. Without it the heap still grew to 1 GB. At 64 MB the requests under way outlived it |
| Less inlining | Kept. The compiler takes about 1 s |
| HTTP buffers of 128 KB | Kept. The client's threads take 0.2 s and not 0.4 |
| No optimising compiler | A dry run took 3.9 s and not 2.2 |
| The serial collector | No better on CSV, and slower on a large pacs.008 |

Reading cannot overlap sending, since a malformed last row must pay nothing.

Four members, the gateway and the command shared four cores of a busy machine. Old and new took turns, three runs each,
on new files of another shape than the profiled ones. Every outcome and the final balances were checked against a model.

| Medians, before and after | Seconds | The command's CPU-seconds | Its peak MB |
|---|---|---|---|
| A million rows, `--dry-run` | 2.4, 2.0 | 4.3, 3.0 | 773, 288 |
| From all banks | 5.7, 5.0 | 7.8, 5.6 | 1,071, 526 |
| From one bank | 6.0, 4.9 | 8.9, 6.2 | 1,019, 442 |
| The same file again | 8.1, 5.8 | 9.4, 6.5 | 1,018, 508 |
| 137 rows | 0.61, 0.65 | 1.2, 1.2 | 134, 150 |

The times of one kind of run differed by up to half, so the CPU and memory are the firmer figures. What remains is
spread thinly over parsing, formatting and compiling.
