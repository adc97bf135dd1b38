# What the fixes of 3.0.0 cost

The main job on one virtual machine with 32 AMD EPYC cores, on a host with other tenants: `up --accounts 15000000 --standbys 1 --watchers 0`, a warm-up, and then
`bench --via http` for 20 s at 60,000/s and 30 s at 20,000/s. The builds ran in turn, three times each, with no fault and each with its own `bench`.
Every transfer was answered, and none wrongly.

| Rate | Build | Median wait, ms | Worst bank's p99, ms | Longest wait, ms |
|---|---|---|---|---|
| 60,000/s | d97caa40 | 25, 16, 17 | 67, 41, 46 | 128, 74, 81 |
| | a320d06e | 32, 26, 22 | 85, 68, 57 | 153, 129, 95 |
| 20,000/s | d97caa40 | 13, 11, 11 | 33, 26, 26 | 71, 48, 48 |
| | a320d06e | 26, 20, 18 | 70, 53, 43 | 104, 89, 80 |

The new build was slower in every pair, and used a tenth more CPU time. The host was noisy during the first pair. The causes were not measured apart. One is that
an early certificate is synced before its answer.

## A snapshot after 512 blocks

[That fix](slow-after-blackout.md) alone, measured in the same way for 40 s at each rate.

| Rate | Build | Median wait, ms | Worst bank's p99, ms | Longest wait, ms |
|---|---|---|---|---|
| 20,000/s | 2beb8243 | 16, 17, 17 | 37, 37, 39 | 80, 67, 70 |
| | 009457ba | 19, 20, 18 | 49, 47, 43 | 84, 87, 88 |
| 1,000/s | 2beb8243 | 8, 8, 8 | 15, 15, 16 | 35, 58, 25 |
| | 009457ba | 8, 9, 8 | 20, 22, 18 | 33, 37, 28 |

The newer build waited longer for its host's cores in each pair, so this may overstate the cost. The kernel's `write_bytes` of one member showed no clear difference.
It was 130 to 280 MB/s on every build and at every rate, 1,000/s included, which was not explained.

## An earlier measurement

Build 0e578c4a had a p99 of 148, 107 and 150 ms at 60,000/s, against 127, 66 and 92 for d97caa40, on a noisier host. It synced each group of votes twice, which was
[undone](bugs/damaged-last-vote.md) afterwards.
