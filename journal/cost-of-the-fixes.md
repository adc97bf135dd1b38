# What the fixes of 3.0.0 cost

The main job on one machine with 32 shared cores: `up --accounts 15000000 --standbys 1 --watchers 0`, then `bench --via http --rate 60000 --seconds 20`.
The builds ran in turn, three times each, with no fault. Every transfer was answered, and none wrongly.

| Build | Median wait, ms | Worst bank's p99, ms | Longest wait, ms |
|---|---|---|---|
| d97caa40 | 40, 23, 32 | 127, 66, 92 | 182, 115, 182 |
| 0e578c4a | 40, 35, 49 | 148, 107, 150 | 231, 162, 248 |

The new build had the higher p99 in each pair. The host was noisy, and both used the same CPU time. That build synced each group of votes twice, which was
[undone](bug-damaged-last-vote.md) afterwards. It also syncs an early certificate before its answer, which stays. The two were not measured apart.
