# The change of epoch

## The problem

In the release, at 60,000/s over four sites 20 ms apart, a usual wait was 65 ms, and the swap 6 s after a leader's death
stalled everyone for 140 to 227 ms. Once a dead leader is left in tens of milliseconds, that is the longest wait of the
minute. Separately, an outage inside a swap left five members without service where the manual promised it.

## The floor

A transfer that just misses the epoch's last block waits until the next epoch's first is proposed. With t for a one-way trip:

| Design | Added wait | Built |
|---|---|---|
| The release: certificate, block log, claim to lead, then propose | 4t, 3 syncs and 4 hops between loops | |
| **The leader proposes when the last block is final and executed** | **3t and the execution** | Yes |
| Everyone enters then, before the certificate | The same, since the leader is the limit | No. A key would have to serve two epochs, to help those that lack the finalization, and again after a restart |
| The leader proposes when the last block is notarized | 2t | No. It needs the next committee from a block that may be dropped, and votes before the handover exists |
| Both epochs vote at once | 0 | No. As above, and a dropped last block leaves honest votes for a first view with no base |
| The swap takes effect some blocks later | As in whichever row is used at that block | No. Notice does not make the last block final sooner |

The chosen row fits well: the early block arrives as the certificate does, so nobody but the leader signs anything
early, and a PROPOSE counts towards no certificate.

## Where the time went

The simulator showed only 40 ms over a calm wait, so trips explained the best of the three real runs and no more. We
then put marks with each thread's CPU time into a real cluster. The machine had a load average of 125 to 200, and this
kernel has no `netem`, so only CPU time meant anything. These are medians over the members, in ms:

| Step, all in series in the release's design | A process's first swap | Its second | First, after the changes |
|---|---|---|---|
| Executing the last block | 8.6 | 3.3 | 3.2 |
| Telling the listeners, with the log line | 12.0 | 1.7 | 4.7, off the path |
| Ordering takes the result | 3.2 | 0.7 | not measured |
| Following the handover | 3.6 | 0.9 | 4.7, off the path |
| The epoch log, and then the block log's sync of up to 200 ms of blocks | 1.3 and two syncs | 0.4 | off the path |
| Taking the seat | 2.3 | 2.4 | 1.6 |

Nearly every swap is a process's first, and the JVM links lambdas and record methods as it meets them. Six members stay and
five are a quorum, so nobody waits for the newcomer's empty pool or cold code. A gateway spends 0.3 to 2 ms on the handover
itself. No key file is touched.

## Each change by itself

The simulator with seven members in four sites, the leader killed, and 1,000 transfers/s. Each cell is the median over
nine seeds of the longest wait around the swap. A calm half second has 73 ms. "Busy" holds each storage loop for 10 ms as
the certificate forms, which is our estimate of its sync at 60,000/s.

| | Idle block log | Busy block log | From the last block to the next epoch's first |
|---|---|---|---|
| Neither | 113 | 124 | 56 |
| The handover goes in the signing record | 111 | 110 | 51 |
| The leader proposes ahead | 104 | 111 | 37 |
| Both | 101 | 101 | 37 |

Two more changes show only on real processes, in the table before. Vetting an act now enacts it on a draft, which links
that code beforehand: 5 ms. Logging acts on the membership loop saves up to 7 ms of the execution loop.

**Proposing ahead needs no sync and no mark.** The decision on the last block is synced anyway, and stands for the claim
to lead. A key that restarts with it does not lead that view, and the fence takes such a PROPOSE as accounted for.

**A COMMIT still waits for the block log.** Otherwise a restart ceremony could meet a survivor whose certified blocks span
two epochs and are only in its signing record. The log has two trips to get there.

## On separate machines it has gained nothing yet

One run each on the reference deployment at 60,000/s: the longest wait in the swap was 188 ms, against the release's 194.
Members took their new seats 19 to 39 ms after the first had executed the swap, where the design allows about 12. But the
median also stayed near 87 ms, not 68, for three quarters of a second, which no trip explains.

The suspect is the optimising compiler. It leaves out branches that were never taken, such as the one for a result that ends
an epoch, and throws the compiled method away when one is. `-Xlog:deoptimization` on one machine counted these in the 1.2 s
around a first swap, against 0 to 2 in a calm stretch as long:

| | The JVM with 30 gateways | Each node |
|---|---|---|
| As it runs today | 91 | 4 to 11 |
| With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 9 | 1 to 8 |

That machine was too busy to show what the flags gain in waits or cost in throughput, so they were [set only later](leader-failure-on-machines.md#with-early-certificates). The gateways'
handshakes with the newcomer are the other suspect, and were not timed.

## An outage inside a swap

The window cannot be closed. Suppose that any five of the old committee suffice up to some disk write, and any five of the
new one after it. Five of one of the two kinds can be chosen without the writer, and cannot tell before from after. So at
one moment both kinds suffice, and two such fives may share only two members, who may both lie.

It can be made short, and it was wider than it had to be. A new plot of the search, `outage`, fails every process at a
random step of a swap and starts as few as should do. Three of its first 300 seeds failed: a returning node had stored
the handover, but the last blocks were only in signing records. Those were executed only by a node with a seat, and a seat
needs 2f answers from the old committee, of which three were there. Now a node executes them with no seat, and a
handover from any source certifies them. The window ends with the first sync after the certificate at any returning node.

`testkit/drills/swap-outage` on real processes, 300,000 accounts, one run each, from the start command:

| Case | Result |
|---|---|
| Five of the new committee, killed as the swap was logged, or as a member entered the epoch | Service after 12.2 and 12.3 s. `start` held the newcomer back, as it does any standby |
| The same with the certificate withheld | No service. `status` named who must return, and service came 5.0 s after the leaver was started |
| Killed at a conviction | The cheat lost its seat after 10.3 s, with the standby held back likewise. The release took 29 and 32 s. The simulator's longest is 1.2 s |
| One member never starts | Replaced after 64.9 s |

**A slow starter** is excused by a judge that restarted across a gap in ledger time. By its restart alone, a rolling
restart would make each judge in turn excuse a dead member. We first went by the gap alone, and `CheatingTest` showed that
a member which died during a partition then kept its seat for a minute. "If the quorum does not suffer" became: the rest could lose one more.

## Two rules that were checked again

**2f complaints** are sound. They include f honest ones, and the reason on record is at most as severe as an honest one's.
The price is that liars can evict a member that f honest ones cannot reach, where it took f+1. A ready standby takes the
seat, so the count of honest members that are up does not fall.

**The allowance of epochs was not.** On a day of many failures every standby's bank used it up, and a dead member then
kept its seat for hours beside ready standbys. Letting anyone in when the quorum is thin fails, since liars can thin it.
Now only the f banks deepest in debt are held. One of any f+1 is honest, so a liar gets no further than the honest bank
that fails most. One case stays: with no standby, f fenced members that are held count as down. They cannot be told from
liars, and an alarm precedes it.
