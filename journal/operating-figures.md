# Figures for operators

These were measured before release 4.0.0, and not repeated on it. [Performance](../docs/performance.md) has the current figures.

## How long commands take

`testkit/drills/commands NEW_DIR` on eight cores of a busy AMD EPYC virtual machine (load average 17 to 41 on 32 cores), one run. Seven core
nodes, one gateway process for 30 banks and the command **all share those eight cores**. The small ledger has 3,000
accounts and files of 100 rows. The large one has 15 million accounts and files of a million rows, and holds two million
transfers when it is read.

| Command | Small, s | Large, s | Large: the command's own CPU s, and peak MB |
|---|---|---|---|
| `up`; the same with its data | 7.5; 7.1 | 11.7; 10.5 | 3.3, 152 |
| `status`, `pay`, `balance`, `verify`, `day close` | 0.8 to 1.2 | 0.8 to 1.4 | 1.3, 124 |
| `submit --dry-run` | 1.1 | 4.9 | 7.0, 784 |
| `submit` from all banks | 1.7 | 16.9 | 16.5, 1,094 |
| `submit` from one bank; the same file again | 1.3; 1.3 | 16.2; 10.8 | 14.3, 977 |
| `account open` | 1.0 | 9.0 | 10.8, 710 |
| `day statement` of a million entries, as CSV; as camt.053 | 1.6; 1.2 | 5.2; 8.7 | 4.7, 637 |
| `day positions` of all 30 banks | 1.2 | 3.2 | 1.8, 134 |
| `feed` | 1.0 | 5.1 | 7.5, 515 |
| `export balances`; `export transfers` | 0.9; 0.9 | 4.3; 3.2 | 4.2, 245 |
| `audit` | 0.9 | 5.1 | 16.8, 863 |
| `node backup`; `node restore` | 1.2; 1.2 | 3.0; 3.0 | 7.8, 760 |
| `gateway backup` | 1.1 | 1.8 | 2.7, 190 |
| `down` | 1.0 | 1.5 | 1.0, 115 |
| `layout --accounts-file` | 1.4 | 4.3 | 6.4, 298 |

`submit` is the slowest, since the seven nodes execute its file on the same cores. With the nodes on machines of their
own, 20 ms apart, the large file took 9.1 s from all banks, 11.0 s from one, and 9.9 s when sent again. The
[entry on bulk commands](bulk-commands.md) has other runs.

## A payment key in a device

Only the payment key is on a payment's path. Two banks paid 430 transfers a second each through one gateway process, one of them
with its key in SoftHSM 2.6.1, on a busy 32-core machine. Three runs each:

| One signature takes | Median wait with a file | Added to the median | Added to the p99 |
|---|---|---|---|
| SoftHSM's own time | 9.6 to 11.1 ms | 1.8 to 2.0 ms | 0 to 2.0 ms |
| 2 ms more | 9.7 to 11.0 ms | 3.4 to 3.8 ms | 4.2 to 6.9 ms |
| 10 ms more | 8.8 to 11.2 ms | 14.6 to 16.0 ms | 18.6 to 24.4 ms |

## The maintenance drill

On an idle 32-core AMD EPYC virtual machine, `maintenance` applied all 2,458,456 transfers of its 113 s, with none refused. The longest wait was 1.6 s, and 7,722 had to be sent again, which the drill causes by killing a gateway. The rolling restart of nine nodes took 31 s. On a machine five times overloaded, two runs of three failed, with 10,010 and 33,176 transfers refused and then applied on retry. On eight cores it fails so, since its JVMs are cold again after each restart: the last run had 1.1 million refusals in 10.1 million transfers, which were all applied in the end. Let new nodes warm up before they get full load.

## A watcher of a large scheme

With 1,000 banks, 100 million accounts drawn evenly and 200,000 transfers/s, a whole watcher took 3.1 cores and 10.5 GB, and lagged 1.2 s at most.
[The cost of a watcher](watcher-cost.md#a-thousand-banks-at-200000s) has the parts.

## Wear

A node writes [snapshots](../docs/storage.md#snapshots-and-restarts) of changes, and now and then a whole one. That takes 65 MB for 15 million accounts while most balances are alike, and up to 255 MB.

| Transfers a second, day and night | A member's changes | With whole snapshots, a day, by arithmetic |
|---|---|---|
| None | 50 KB every 100 s | Under 1 GB |
| 3,000 | 166 KB every 4 s | 14 to 22 GB |
| 60,000 | About 2.5 MB every 4 s | 200 to 330 GB |

Standbys and watchers write no more. Until the rules have switched to version 3, a member writes 0.4 to 2.8 TB a day under any load.
