# Bounding what liars can do to the membership

## The problem

A review found that two liars could end 7,000 epochs a day with fresh voting keys. Each epoch adds 1,164 bytes to every
later receipt, so receipts reached the limit of 65,536 handovers in nine days, and the list of answerable keys took a
manifest past one message in three weeks. Keys were not the only way. A member can also rest, fall silent or be slow, and
so pass its seat to the other liar, and a well-placed standby wins a seat back through crowding.

## Options

None of these was run. They were weighed by arithmetic.

| Option | Why not |
|---|---|
| A slower refill for keys alone | Leaves the swaps: one every 3 s |
| One allowance for all epochs | Liars use it up, and then a dead member cannot be replaced |
| Charge the bank that takes a seat | Liars who keep leaving drain the honest standbys |
| Let a used-up bank sit when nobody else is ready | Execution cannot know who is ready, so a lying leader would always say so |
| **Charge the bank that causes the epoch, and refuse it on the way in** | Chosen |

Leaving is never refused, so the bound costs no swap while any standby is in good order. The burst of 12 leaves room for
a bad day of restarts and lost disks. The refill of 6 hours sets the long-run rate. Two ways out keep honest banks from
being locked out: the consortium can restore an allowance, and any standby may replace a cheat.

`BoundsTest` drives the rules for two days of ledger time. On the second day one liar ends 4 epochs by keys, and two end
8 by passing a seat. A swap adds at most one crowded seat in a site and one on a machine, and easing the site can crowd
one more machine, so three further swaps can follow each: 32 a day at most, by argument. Receipts still grow without end,
by 3.4 to 13.6 MB a year under attack. The cure for that is a verifier that starts from a checkpoint, which is not built.

## How many complaints

With 2f+1, two liars could keep a dead member seated by not complaining. The review proposed f+1. Then one honest member
with a bad link, and the liars, would evict a healthy one. A swap needs 2f members to attest beside the standby in any
case. If fewer honest ones are up, liars can stop it by not attesting, whatever the threshold. So 2f is as live as f+1,
and needs f honest complaints instead of one.

## The size of the state

| Part | Bound | At most |
|---|---|---|
| Answerable keys | The latest 4,096 | 0.6 MB |
| Acts | 4,096, within 1 MiB | 1.05 MB |
| Proposals that have not expired | 20,480 | 1.6 MB |
| Rate limits | One for each node, and three for each bank | 0.7 MB |

At one act a minute, 30 banks could have kept 3.3 MB of proposals alive, and 1,024 banks 112 MB. So a bank's own acts are
also rationed by the day, which keeps one bank from filling the list against the others.
