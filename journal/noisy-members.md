# Members whose CPU is taken in bursts

On [separate machines](national-on-machines.md), other tenants took cores from some member in every run. With six members up, the median was 47 to 58 ms
against 3.0.0's 39 to 48. And on the national sites, eleven views ended in ten minutes with no fault.

Unless a section says otherwise, figures are simulated, in ms, with CPU time and one for each seed. Each of a member's four main threads is held up at random,
for 4 ms on average. That takes 3% of its time, and 30% at one *noisy* member.

## Locks on every block while a member is missing

Three trips need all members but one. With one down, each hiccup of another makes banks wait for a lock, which came [on every third block](ordering-queue.md).

| Seven members: the worst p99, and votes for a block | Every third, if all but one vote | **Every third, if all vote** | Every block |
|---|---|---|---|
| One down and one noisy | 63.4, 62.6; 6.9 | **58.5, 60.8; 10** | 58.4, 60.5; 10 |
| One noisy | 46.6, 47.9; 9.5 | **46.2, 48.0; 9.5** | 46.5, 48.3; 14 |

**We had guessed that this raised the median, and it does not:** that was 40 in every column with one down. On quieter machines the unchanged build
then had 44 to 49 with six members. So the noise itself is the likely cause.

## A grace for a distant leader

Between the national sites, a view change costs as much as a pause of 85 ms. But a longer limit for all would be added to every dark site's wait.
A pause and a dark site differ in whether the leader's neighbours are still heard, so the silence now counts from their last word, for up to 70 ms.

| 13 members, no noise: the longest wait, and view changes | Before | With the grace |
|---|---|---|
| The leader pauses for 50 ms | 156, 151; 1 | 115, 125; 0 |
| For 85 ms | 165, 167; 1 | 152, 162; 0 |
| Its site goes dark | 251, 207; 1 | 251, 207; 1 |
| It alone freezes for good | 176, 171; 1 | **243, 234**; 1 |

The last row is the price. A dark site pays it too if the roster puts distant members in one site. Sites within 30 ms of each other have no grace.

At first a pause of 80 ms with no votes in flight still ended a view. We blamed the grace's length, and raised it from twice the excess round trip to three times, in vain.
The neighbours began to beat after up to 26 ms, so far members gave notice for a moment, which counted where a central member's grace had run out. They now begin within 20 ms.
The table is from just before that fix.

## No turn for a member that stumbles

The rule for a lagging member forgets a pause within 60 ms, so a noisy member led as often as any. A fixed threshold would have every member of a busy
ledger ask to be skipped, and the next opener's site would then lead again. So a member compares itself with a quorum.

| Seven members, 9 s: the worst p99, and view changes | Before | Skipped |
|---|---|---|
| One noisy | 48.4, 53.9, 54.1; 0, 1, 1 | 46.7, 50.4, 46.9; none |
| And one down | 61.1, 60.3, 58.3; 0, 0, 1 | 57.4, 60.0, 56.1; none |

The first version compared the waits that heartbeats state. It missed a member that stops for 10 ms in every 23, probably because the ticks that sample those fall in step with it.

## On real JVMs

`sites reference --rate 40000 --accounts 3000000 --seconds 20 --standbys 1 --fault kill` on one machine, in turn, with one member stopped by signals for a quarter
of the time. The host grew quieter from each run to the next, which outweighs the changes. No answer was wrong.

| | Before | All three |
|---|---|---|
| Median | 60.9, 44.0, 42.1 | 46.6, 42.4, 42.2 |
| The worst bank's p99 | 138, 86, 65 | 103, 81, 72 |
| The longest wait at the kill | 136, 123, 125 | **169, 152, 145** |
| At the swap | 228, 141, 107 | 151, 191, 143 |
| A member's cores | 2.15, 1.97, 1.92 | 2.14, 2.02, 2.04 |

The kill's row is not explained. The two builds lost different members. In the simulator a frozen leader costs both 99, 89 and 95 without noise. With a noisy member it
cost 103, 96 and 99 before, and 146, 92 and 98 after.
