# The IBAN directory on disk

## The problem

The directory was a `HashMap` of strings, read whole at each start, reload and `submit`. With 15 million rows a gateway took 55 s to start, and a reload, which holds two copies, ran it out of heap.

## Options

Only the chosen design was built. The others were ruled out by argument.

| Option | Why not |
|---|---|
| A more compact table in the heap | Still parses 550 MB at each start |
| RocksDB in the gateway's data, changed over HTTP | The rows would exist only there, so a wiped gateway, the spare and `submit` could each disagree about where money goes |
| Offsets into the CSV | Editing the file would change answers before any reload |
| **A mapped hash table as a cache of the CSV, and a second CSV of changes on top** | Chosen. The files stay the only truth, every process shares one index, and the changes use the same code |

A slot holds 128 bits of the identifier's hash, and not the identifier, so slots have one size. Checking 480 MB at each start would cost about the whole second that is allowed, so each slot's second half is mixed with its value instead. Damage then loses a row, which rejects a payment, and cannot send one elsewhere. The index is tied to the file's size, inode and `ctime`, because `cp -p` and `rsync` keep `mtime`.

## Measured

Four members and one gateway for six banks shared twelve cores of a busy machine. The start is from `meridian start` to the first answer to a pacs.008 that names an IBAN. The index was in the page cache; a cold disk was not measured. Heap is what is live after a full collection.

| IBANs | Start, s | Heap, MB | Reload with 1,000 changes | `submit` of one | Index | Start with no index: other calls; pacs.008 |
|---|---|---|---|---|---|---|
| None | 2.3 to 2.6, six runs | 15 | | | | |
| 1.5 million | 2.6, 2.7, 2.9 | 15 | 0.10 s | 1.5 s | 48 MB | 2.2 s; 5.7 s |
| 15 million | 2.3, 2.5, 2.9 | 15 | 0.11 s | 1.2 s | 480 MB | 2.8 s; 38 s |

Nothing but the index and the time to build it grows with the rows. That build is the one wait that is left: it comes at the first start, and whenever the main file is edited while the gateway is down.
