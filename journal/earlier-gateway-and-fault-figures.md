# Earlier figures of gateways and fault runs

These were measured on builds before release 4.0.0, and have not been repeated. [The manual](../docs/performance.md) has the current ones.

## A gateway

### A large bank

Seven members on 8-core machines in four sites, and the gateway on an eighth. In one run of `bench --dominant-bank 0.95 --rate 737000 --seconds 70`, all of that bank's 700,000 transfers a second were certified, with a median of 119 ms and a p99 of 307. That is about the most that one gateway takes.

### A long history

A committee of four on a 32-core virtual machine, one run each. The first two rows are from `testkit/drills/gateway-growth` on an earlier build, with nothing else running. For the others the machine was busy.

| | Ids | |
|---|---|---|
| From the launch after a kill until it writes | 1 and 108 million | 1.2 and 1.6 s |
| p99 at 59,000/s over HTTP, just after that | The same | 21 and 19 ms |
| Data folder, which can hold a merge's files | 92 million | 4.5 GB |
| Rebuild from an empty disk | 92 million | 69 s |

A rebuild fetches from four nodes at a time, which read only a small bank's own batches of their sealed blocks. A backup or a spare avoids it.

### Memory over a long run

A gateway process with a fixed heap of 4,096 MiB took 100,000 transfers a second over HTTP for 15 minutes. Its threads and open files stayed level.

| Minute | 1 | 5 | 9 | 13 | 15 |
|---|---|---|---|---|---|
| Heap after a collection, MiB | 110 | 178 | 313 | 368 | 368 |
| Resident, MiB | 4,705 | 4,938 | 5,098 | 5,267 | 5,382 |

The heap is level once the filter has outgrown it. **Resident memory keeps rising** unless freed memory is taken back from the C library, and the table is without that. On Linux `meridian` starts every gateway with `-XX:TrimNativeHeapInterval=30000`; pass it to your own program too. The index alone held 5,832 MiB untrimmed at 220 million ids, and 5,129 to 5,165 after each trim from there to 320 million. A trim took 5 to 9 ms, and the p99 at that rate was 16.0 ms against 15.5.

## A bank's day

```console
$ MERIDIAN_GATEWAY_OPTS="-Xms256m -Xmx256m" ./meridian up --banks 8 --accounts 800000 --standbys 0 --watchers 0 --gateways 1
$ testkit/drills/bank-day cluster
```

Seven core nodes, the gateway and the client had a virtual machine with 32 AMD EPYC cores to themselves. The gateway's
heap was 256 MB, and its whole process peaked at 0.8 to 0.9 GB.

| One bank's gateway, over HTTP | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Accounts opened a second, in arrays of 10,000 | 100,000 | 256,000 | 382,000 | 414,000 |
| pacs.008 settled a second, one to a request | 10,000 | 30,200 | 48,400 | 47,100 |
| A million entries as CSV | 10 s | 2.9 s | 2.6 s | 2.7 s |
| The same as camt.053 (438 MB) | 10 s | 5.3 s | 4.3 s | 5.3 s |
| From the payer's answer to the payee's feed, p50 and p99 | 50 ms | 2, 8 ms | 2, 8 ms | 1, 7 ms |
| The same beside `bench --via http --rate 20000` | 50 ms | 1, 10 ms | 1, 7 ms | 5, 32 ms |

- The last row is `bank-day cluster credits`. In run 3 the load ended shortly before the last credits. With the machine's
  cores oversubscribed threefold, it took 161 ms.
- These credits came from members. A standby, which is asked first where there is one, hears of a block later.
- The statement's day held only that bank's payments. A day in which it has a small share of each block takes longer.

Reports within the day took:

| Over HTTP, on 32 cores with a load of about 70; three calls each | 1,300 entries | 1.2 million |
|---|---|---|
| CSV | 0.03 to 0.15 s | 2.0 to 2.4 s |
| camt.052 or camt.054 | 0.03 to 0.24 s | 4.5 to 5.7 s, for 596 MB |
| camt.054 with `from_height=1` | 0.05 s | 5.9 to 6.9 s |
| One quiet account's camt.052 | 0.03 to 0.13 s | 0.01 to 0.12 s |

## Fault runs

These runs had the cluster of [the fault run](../docs/chaos.md): seven members, two gateways for each bank, and all thirteen episodes in 360 s at
2,000 transfers a second. The 16 processes and the callers had 12 cores of a virtual machine with 32 AMD EPYC cores, while other tests kept
the rest busy. The waits are the longest of any bank with a quorum and a gateway up, in seconds.

| Seed | Broken | `blackout` | `stranded` | `broken_swap` | A cheat proved within | And replaced, after `stranded` |
|---|---|---|---|---|---|---|
| 11 | Nothing | 7.1 | 6.8, 7.9 | 4.7 | 0.9 | 19.8, 21.8 |
| 12 | Nothing | 6.4 | 7.1 | 3.6 | 4.2 | 19.9 |
| 13 | Nothing | 7.1 | 6.4 | 4.7 | 1.2 | 22.4 |
| 21 | Nothing | 8.9 | 7.1 | 5.1 | 1.4 | 22.8 |

The JVMs' start adds about 3 to 7 s to those waits. The margin is small: on a busier machine, and before members took a snapshot after 512 blocks, seed 11 had one wait of **11.6 s**. A cheat that is caught just before a blackout keeps
its seat until the standbys' quiet start is over. Other cheats were replaced within 4.8 s.

**On eight cores the 10 s are often missed.** Those are full even between faults. Seed 11 with only `blackout`, `stranded`, `broken_swap` and `no_quorum` took 6.7 to 19.0 s
after the five episodes that restart the members. With the machine's other cores overloaded too, the same seed took 18.7 s after `broken_swap`, 24.3 s after `blackout` and **28.7 s** after `stranded`.
Banks then waited up to 6.7 s before any fault, and no other promise was broken. Seed 12 with only `disks`, `takeover`, `no_quorum` and `gateway` broke nothing.

With no load but one transfer for each bank, 7 members, 7 standbys, 10 watchers and 4 gateway processes on eight cores served every bank 2.8 to 5.5 s after
five members answered, in three blackouts.

**It has been missed at full size too.** The last runs of that size predate release 1.0.0, and so the quiet start. They had 15 million accounts,
60,000 transfers offered each second, and six or seven processes on each host. From the start command, a total power loss
took 7.6 to 13.9 s on 8-core machines, and 26.1 s with one disk capped at 18 MiB/s. A bare quorum's return took up to 15.7 s.
On hosts of four cores, a total power loss took 12.4 to 20.8 s. No other promise was broken in the
records that were checked. The [journal](fault-run.md#the-last-runs-at-full-size) has every wait.

## The benchmark's check

| At 200,000/s, with 1,000 banks and 100 million accounts | One minute | Ten |
|---|---|---|
| The record of the answers | 14 MB | 150 MB |
| The replay and the balances, in a heap of 3 GB on a busy machine | 3 s | 25 s |
| Transfers that are sent again, by all hosts together | 1.9 million | 19 million |

These are for made-up answers, and leave out the time of the export and of the resends. Each of `--reads` takes 60 bytes more.
