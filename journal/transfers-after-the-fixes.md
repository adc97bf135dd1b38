# Bare transfers after the fixes of the preview

The brief's load still holds, with every answer right. The worst bank's p99 was higher than the preview's in all three pairs, and the cause has not been sought.

```sh
./meridian up --accounts 15000000 --standbys 2 --watchers 2
./meridian bench --rate 20000 --seconds 30 --json
```

The two builds ran in turn on a quiet virtual machine of 32 AMD EPYC cores. Each founded its own ledger, so the preview ran version 4 of the rules and this build version 5. Every run certified over 19,990 transfers a second, and left none unfinished.

| Build | Median, ms | p99 | Worst bank's p99 | Longest | Seconds that the cores waited for their host |
|---|---|---|---|---|---|
| 3d290248 | 12.3, 11.1, 10.8 | 25.8, 22.0, 21.8 | 27.5, 22.8, 23.3 | 60, 56, 67 | 42, 4, 1 |
| a361a87f | 11.8, 12.0, 11.0 | 27.6, 28.8, 23.0 | 35.9, 37.9, 27.7 | 77, 75, 73 | 11, 16, 2 |

**Payments by message were not timed.** Three fixes add to their path: a rejection's names double the look-ups in the index's filter, a page of offers waits for a sync, and a verdict's call waits for the twin.
