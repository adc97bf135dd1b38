# The national deployment on separate machines

## The questions

One machine of 32 cores is full long before the national load: 1,000 banks at 60,000/s had a worst p99 of 1,622 ms there, and the
simulator, whose CPU is free, gives 91 ms at 200,000/s. Only separate machines can say:

1. Which process runs out first at 200,000/s from 1,000 banks: a member, a gateway or the network between them?
2. What does a dark site cost on real JVMs?
3. Is the swap's regression with 30 banks real, or an effect of one crowded machine?

After the first runs, and the changes that they led to:

4. Do fewer frames, one witness for a process and the new turns close the gap between 30 banks and 1,000? Does a member rejoin?
5. Which of the batch's tick, the block's interval and the accounts' root is worth shortening on the reference deployment?
6. What are the figures of the whole national deployment, and of the reference one in turn with 3.0.0, through an upgrade and with messages?

For the release:

7. Does locking on every third block lengthen the waits while six members are up?
8. With which settings does the Fabric-X orderer do best at the reference's distances? Seven parties fill one machine.
9. What are the final build's figures on both deployments, in turn with 3.0.0, the baseline and that orderer?

## The machines

Virtual machines of 8 cores, one for each member and standby, and ten for the gateways of all 1,000 banks, with the load inside
them. Their speeds differ by up to two times, and other tenants took up to 3.8 cores of one. Each machine's traffic goes through a
tunnel with one thread, which ran at 0.8 cores on every member, and busy connections had round trips 5 to 15 ms over their minimum.
From the second set on, a ten-second probe chose the quietest machines for the members.

## Following the bottleneck

Each row is one run at 200,000/s, as the median, the worst bank's p99 and the longest wait in ms. No answer was wrong.

| Build | Run | Waits | What it showed |
|---|---|---|---|
| `37a9e809` | 30 banks, site a dark for the last 3 s of 40 | 86, 192, 303 | Ordering and distance are not the problem |
| `37a9e809` | 1,000 banks, no fault | 138, 18,448, 18,858 | A machine with 118 small banks took 3 to 4 cores for 17,000/s, and one that was short of them fell 18 s behind. The largest bank took 0.7 for 50,000/s |
| `37a9e809` | The same at 50,000/s, with feeds, own connections and site a dark | 150, 41,058, 41,381 | A quarter of the rate cost gateways nearly as much, and 37,147 transfers were unanswered at the end. Cost followed the banks |
| `c591e334` | 1,000 banks, site b dark | 134, 307, 426 | Gateways took 2 cores. A good member's execution thread was 67% busy, and slow ones were saturated, so only 17% of answers took three trips |
| `c591e334` | The same with CUBIC for BBR | 131, 425, 662 | The cut cost 316 ms, and the swap 300 to 350, and up to 662 at two of the gateways' machines |

The last two builds differ from the commit named by a few unrelated changes. By a slip of the script, a newcomer was cut off too in the fourth run.

With the execution thread relieved, the pace kept across epochs and small banks signing together, the median fell to 114 ms.
[The manual](../docs/performance.md#the-national-deployment) has those runs. Their last step, from 2,028 to 206 ms, was hardly the code's: it came
from fifteen gateway machines in place of ten, and from giving the noisiest machines to the watchers.

What is left at the median, against 83 ms with 30 banks, is in the members: `pool` takes 28 ms for 19, `vote` 7 for 2.5 and `outcome` 9 for 3, and only
half of the answers take three trips. A leader that pauses for 30 ms still ends a view, about once a minute on these machines.

## The reference deployment in turn with 3.0.0

A minute at 60,000/s with the leader killed, three standbys and no watchers. In every run other tenants took 1.7 to 3.6 cores of some member, and they took more in the new build's runs.

| Build | Waits, in the order of the runs | A member's cores |
|---|---|---|
| `abb96447` | 41, **70**, 161; 42, **79**, 164; 41, **82**, 146 | 1.34, 1.39, 1.40 |
| 3.0.0 | 43, **76**, 129; 41, **59**, 135; 41, **69**, 165 | 1.67, 1.74, 1.79 |
| `abb96447` over HTTP | 43, 92, 171 | 1.45 |
| `abb96447`, 1,000 banks on ten machines, which read their feeds each second | 48, 87, 165 | 2.41 |

So the p99 is no better, and may be worse. In the six seconds with six members the median was 47 to 58 ms in all three new runs, and 39 to 48 in the old.
We suspected locking on every third block, but [that explains only 2 to 5 ms of the p99](noisy-members.md), and none of the median.

## A member that could not rejoin

In the second run two healthy members and one newcomer fell behind, stood aside, came back and stood aside again within 0.3 s, up to
twelve times, until they were replaced. Two causes follow from the code:

- A member counts as strained by an average of its execution's lag, which only blocks that it decides itself could lower. So it came back still strained.
- A strained member has 150 ms to decide a block, and it had dropped every batch in flight. Fetching headers and then batches takes two round trips of up to 65 ms.

Blocks that it follows now lower the average, and it listens for 0.4 s before it votes. Six attempts to make the simulator loop in the same way failed,
with slow cores, held threads and cuts. The test there shows only that a returning member no longer fetches. The first version made standbys listen too,
which delayed a committee's growth by 70 ms.

## Wrong guesses

- **BBR.** Its pacing and its pauses to probe the round trip seemed a likely tail. On the reference deployment the median was 38.7 ms with it and 38.5 with CUBIC, and the p99 of all banks 54 and 57.
- **Newcomers fetch all that is in flight from the leader.** A change that made a late newcomer listen first was written and dropped, since its test passed without it. Gateways send to a newcomer from the epoch's first block.
- **The swap's regression with 30 banks.** On separate machines its longest wait is about 110 ms in either release.
- **Asking the spare to take over before an old writer is stopped** would shorten an upgrade's longest wait. It was 649 ms so, against 533.
- **Shorter deadlines for congestion would end views under overload.** At 2,000,000/s offered, seven members certified 1,407,000/s with no view change.
- **Site a is the one to lose.** Turns now favour central members, so it seldom leads. The runs strike whichever site of three holds the leader.
