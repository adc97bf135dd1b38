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
