# What the fixes of 5.0.0 cost

4.0.0 (90255829) and 3d7bb0ac ran in turn, three times each, on one virtual machine with 32 cores of an AMD EPYC. Each run made a ledger with
`up --accounts 15000000 --standbys 1 --watchers 0`, ran `bench --rate 20000 --seconds 15` and `bench --via messages --rate 1000 --seconds 10`,
and then timed `up` after `down`. Both builds held both rates, with no answer wrong or missing.

| | 4.0.0 | 3d7bb0ac |
|---|---|---|
| Transfers, p99 in ms | 42, 40, 19 | 38, 33, 20 |
| Messages, p99 in ms | 67, 70, 38 | 50, 50, 39 |
| `up` after `down`, in s | 9.4, 8.2, 7.3 | 10.3, 9.1, 8.2 |

Other tenants took the host's cores in the first two pairs, and more from 4.0.0. In the quiet third pair the waits are alike.
**The restart took 0.9 s longer in every pair.** Its cause was not looked for. Neither build's highest rate was measured.

## With the later fixes

The same runs, with 568a318c. Both builds again held both rates, with no answer wrong or missing.

| | 4.0.0 | 568a318c |
|---|---|---|
| Transfers, p99 in ms | 26, 18, 18 | 21, 19, 19 |
| Messages, median in ms | 18, 17, 18 | 47, 43, 45 |
| Messages, p99 in ms | 39, 31, 35 | 125, 122, 122 |
| `up` after `down`, in s | 7.1, 7.0, 7.0 | 9.0, 7.1, 8.0 |

**A message takes two and a half times as long.** An acceptance now takes a round of consensus of its own, and waits for the feed to reach it.
Each build ran its own `bench`, and the newer one turns to a second gateway later. Other tenants took some cores in the first pair.
