# A fault run that knows only the interface

## The problem

The simulator runs no sockets, TLS, HTTP, RocksDB or threads, and its checker knows the protocol. A second check had to
share neither blind spot, and had to last 30 minutes at 60,000 transfers a second, which is 108 million.

## Choices

**Check against the ledger's own order.** Every certified answer names a height and an index, so there is no order to
search for, as a general test of linearizability must. One replay of an export decides every outcome and read. What
remains is that the order respects time: a new transfer must lie above every height that had been heard of when it was
sent.

**Record serial numbers, not transfers.** Ids and fields follow from the bank and a serial number, and equal answers to
neighbours are one span. In 40 s at 60,000/s the events took 16 MB and the compressed export 64 MB. One line for each
transfer was not tried.

**Keep holds and funding on accounts of their own.** The export lists only transfers and cancels, so a posted hold would
break the replay. Scripts on fresh accounts know each right answer instead.

**One digest for every list of a bank's entries.** A CSV statement, a camt.053 and a page of the feed each claim to hold
all of a bank's transfers at a range of heights. Each is recorded as a sum of hashes over position, id, both accounts,
change and balance, and the replay adds up the same. A sum ignores order, so a page's order is checked as it is read.

**Let the cluster recover between episodes.** Freely overlapping faults would soon wipe more than f members, where
nothing is promised. The price is that overlaps occur only as an episode plans them.

## Evidence that it can fail

Besides the doctored records of `VerdictTest`, a real cluster was stopped under traffic and all its nodes and its gateway
were put back to an earlier copy, which is outside the fault model. The run reported seven promises broken, among them
19,218 failed checks for lost outcomes and 36 reads that went back.

## What it found

No wrong answer in any run. All ran on a shared 32-core machine at a load average of up to 170.

Seed 8 reported that one bank had no service for the run's first 11.1 s, before any fault. The tester itself was starved
and made that bank's first call only after 2.0 s, so the checker was wrong to count from zero, and now counts from the
first call. The remaining 9.1 s were real: with cold JVMs on starved cores, eight honest leaders were deposed in 15 s, most
of them as slow.

Seed 9 reported a cheat that was proved only after 62.7 s. The drill `skip` shows its denial to one member, and that
happened to be the member that was drilled to conceal evidence. It held the proof after 1.4 s, and a watcher had it
0.5 s after the concealing ended. No protocol can expose a signature that only an accomplice has seen, so the episode was
wrong. The run now uses `whisper-skip`, which names its one witness, and picks an honest member for that.

## Thirty minutes on separate machines

**The check works out the quorum.** Whoever cuts the power knows hosts and not seats, and 27 swaps moved the seats in
this run. So the list of faults names processes, and the check holds it against the committees that it saw. `VerdictTest`
doctors such lists too.

**The set-up.** Two tracks were drawn from the seed: outages, one after another with 13 s or more between them, and slow
disks, loss and wrong clocks, which overlapped them freely. Faults on processes named a seat or the leader. Only 13
machines could be had, so members shared theirs. The draws differ from what ran in small ways: conditions drawn for a whole site
went, after the first ten minutes, to its members' machines only, and the last four total outages were shortened by the time
that cutting the power took.

- All processes were frozen within a second of each other, and then one machine after another lost its unsynced writes.
  Watchers kept their data on a disk where a power loss is only a kill.
- That volume holds 8 GiB. Block files that had been sealed for over a minute were moved to another disk and linked, so
  nodes kept every block and four of them exported the same transfers or balances.

**Resumption missed 10 s eight times.** The worst bank waited 18.4, 18.4, 17.3, 14.9, 21.2 and 20.3 s after the total
power losses. The first coincided with a disk cap under four seats, which we took for the cause until the second did the
same without one. In that second one, a member's JVM was up after 3.4 s, listened at 6.4, had loaded its snapshot at 9.3 and
replayed at 12.4, and the quorum was complete at 16.9. No step stalled: six or seven cold processes shared each machine.
[What mended it](crowded-restart.md) has its own entry.

| Other faults in that run | Times | Worst bank's wait with a quorum and its gateway started |
|---|---|---|
| Power loss on one member's machine, with its gateways | 9 | 4.0 to 9.2 s |
| Four gateways killed, paused, wiped and rolled back | 3 | Up to 8.2 s. A wiped one first rebuilt for 8, 19 and 30 s, as the ledger grew |
| A member's disk wiped or rolled back | 6 | Up to 4.8 s |
| A lost site, two sites against two, a one-way partition | 4, 4, 8 | Up to 3.7 s |
| The leader or two members killed or paused; power loss on watchers | 8, 3; 3 | Under 3 s |
| Meanwhile: capped disks, 0.5 to 11% packet loss, a clock 2 to 120 s wrong | 7, 9, 12 | |

**The list of faults was wrong once.** The first check reported 238 outcomes as certified without a quorum. The eight that
it printed were of one call, sent at the very moment of a stop that another host had timed. We then measured the recorder's clock 56
to 186 ms ahead of the members' hosts. With every fault taken as certainly in force 200 ms later, and healing times
unchanged, the same record gave 30,097 such checks in place of 30,768, none broken, and the same misses of the 10 s.

**Seen in that run.**

- Swaps know nothing of sites or machines. At one time four seats were on two machines of one site, and one of the four
  lost sites took the quorum with it for its 18 s.
- The whole ledger stopped for 4.5 s just after the leader's disk was rolled back. The rollback only took away the spare
  vote: two of the six remaining seats were on one machine whose disk was capped at 66 MiB/s, and the run's own moving of
  block files wrote to that disk without syncing. We rebuilt the case. With the cap alone no bank waited 0.6 s in a minute. With
  such copies, which the kernel flushed 200 to 300 MB at a time, the ledger stopped for 2.4 to 3.6 s at each flush, because no vote
  can be synced meanwhile. That machine's logs were lost in a later power cut, so this is the likely cause and not a proven one.
- In the second run a bank waited 3.3 s after the leader's disk was wiped. We did not find out why.
- A wiped gateway's rebuild grows with the ledger: 30 s after 27 minutes.
- With one node paused, each `enact` took 4 to 6 s and `bank rotate-key` 15 s.

## The same seed, three more times

Each repeat had the first run's layout, traffic, limits and drawn faults, on thirteen other machines, and a change to the
product came before each. Three things differed from the first run:

- The seven machines lost their power together, a second after the freeze, and every total outage had its drawn 9 to 12 s.
- Faults on processes were timed by the recorder's clock, from which no host's was over 0.1 s away. The 200 ms were kept.
- When the traffic had ended, each bank read four pages of its feed.

The last bank's wait after each start command, in seconds:

| Commit | What had changed | Total power losses | A bare quorum returns |
|---|---|---|---|
| ff8c9e3 | | **18.4, 18.4, 17.3, 14.9, 21.2, 20.3** | 6.7, **10.2, 11.1**, in rising order |
| ad8fb9f | Seed 2, for five minutes. Its 18,159,785 operations broke no other promise | **14.2** | |
| f49c4eb | [The crowded restart](crowded-restart.md) | 9.3, **10.5**, 9.4, **10.6** | 9.97, 6.0 |
| c3c1606 | A member that is still loading gives way once a quorum votes | 9.7, **10.4** | 6.9 |
| 912617a | Members take snapshots twice as often | 8.6, 7.6, **13.2, 13.9, 26.1** | 5.1, **15.7, 13.8** |

The run on f49c4eb was stopped after 21 minutes to try the next fix. Its 63,586,073 operations broke no other promise. The
run on c3c1606 was stopped after eight minutes for the same reason, and its record was not checked. The run on 912617a
lasted the whole 30 minutes, and its 26.1 s came with one machine's disk capped at 18 MiB/s. Its record was never checked
to the end, and is lost with the scripts that drew the faults, so it says nothing about the other promises.

**The misses came from machines with two seats.** Swaps had left two seats on some machines and none on others. On f49c4eb
the fifth member had its state after 8.1 to 8.8 s, of which 3 to 4 were replay, and the gateways beside two loading members
came last. On c3c1606 the quorum voted after 7.5 s and 25 banks were writing by 8.4. The other five shared a machine with two
seats, and their gateways only listened at 7.5 s. So giving way came too late to help, and the replay had to shrink.

## Eight hosts on one machine

The first full run of `testkit/drills/hosts` was on b2e846a, with defaults that were fixed beforehand: seed 1, 1,800 s,
60,000/s and 15 million accounts. It was run once, and failed. All 51
outages and 28 conditions were dealt, and the faults struck: all 54 disks that lost power lost the write made just before,
and the three wiped and three rolled-back members each logged that they were fenced.

| Promise | Checks | Broken |
|---|---|---|
| `NOT_LOST`, `NOT_REORDERED`, `NOT_REPEATED` | 176,440,472; 168,732,813; 92,227,577 | 0 |
| `ONE_ORDER`, `NO_OVERDRAFT` | 15,338; 99,354,425 | 0 |
| `READS_ADVANCE`, `READS_TRUE` | 264,313; 345,054 | 0 |
| `REFUSED_STAYS_OUT`, `REFUSES_WITHOUT_QUORUM` | 11,641,674; 24,900 | 0 |
| `RULES_KEPT`, `FEED_WHOLE`, `RECOVERS` | 22,230; 220; 3 | 0 |
| `SERVICE_RESUMES`, for each bank's gap of a second or more | 1,390 | **197** |

No node offered a proof or was convicted, and the logs held none of 168 keys and tokens. A separate script over the
events also found no read that went back. The ledger held 84,378,388 transfers and cancels.

| Fault | Last bank's wait after the start command or the healing, s |
|---|---|
| Power loss on all seven hosts | **13.3, 12.9, 13.7, 15.8, 34.6, 20.1** |
| Power loss on one member's host, for the banks whose gateways are there | 8.9, 7.8, 8.8, **10.1, 11.4, 11.1, 13.1, 10.8, 10.6** |
| A bare quorum returns after a kill; after a pause | **10.02**; 3.7, 5.6 |
| A gateway is killed | 5.7, **13.1, 14.8** |
| Partitions, 12 times | 3.2 at most |
| One or two members are killed, paused, wiped or rolled back, or the watchers lose power, 18 times | 1.2 at most. One killed leader stopped the ledger for 4.5 s before that |
| No outage, but the machine has no memory left | **14.2, 109.5** |

A wiped gateway was healthy after 12.6, 48 and 243 s. The last includes the longer stall, and is over the drill's limit of 180.

**The misses.** Times in the last column count from the start command. A gateway *listens*, and *writes* once its opening is
certified.

| At, s | Fault | Wait, s | What the logs show |
|---|---|---|---|
| 211 | Total power loss | 13.3 | A quorum voted at 6.1. The last gateway shared a disk at 18 MiB/s with two seats, listened at 8.3 and wrote at 13.0 |
| 250 | Seven members killed, five started | 10.02 | The fifth took its seat at 7.2. The last bank had old transfers certified by 8.1, was refused as overloaded, and got a new one at 10.02. The check, which counts any new height, saw 9.1 |
| 563 | Total power loss | 12.9 | A bare quorum voted at 6.6, since one host had two seats. Gateways listened at 4.2 to 8.2 and wrote at 7.3 to 12.3 |
| 931 | Total power loss | 13.7 | A quorum voted at 5.5. Two gateways on uncapped disks listened at about 6 and wrote at about 13 |
| 1,031 | Total power loss, with 2.9% loss in a site | 15.8 | A quorum voted at 8.2. Gateways wrote at 9.2 to 14.9 |
| 1,447 | Total power loss, capped disks | 34.6 | The fifth member voted at 17.3: on two hosts with two seats, replay took 7 to 10 s, against 1.5 beside one. Three leaders were then replaced at 29 to 31. The last gateway, on the disk at 18 MiB/s, wrote at 19.0, but its calls timed out until 32.6 |
| 1,836 | Total power loss | 20.1 | One host had two seats. The fifth member sat at 8.8, views changed until 10.5, and gateways wrote at 13.0 to 17.5 |
| 761, 897, 997, 1,318, 1,416, 1,801 | Power loss on one host | 10.1 to 13.1 | The ledger ran. That host's gateways listened at 4.8 to 7.7, and its last wrote at 9.4 to 12.2 |
| 669, 1,538 | A killed gateway | 13.1, 14.8 | It listened only at 10.3 and 9.3, on a host whose other processes were serving |
| 1,302, 1,682 | None | 14.2, 109.5 | The machine had no memory left |

CPU use was sampled from about 970 s on. The hosts were mostly under a quarter idle between faults, and had next to no
idle time while restarting. That makes a lack of CPU the likely cause of the slow starts. No profile was taken.

**Memory.** A gateway on a crowded host starts with a heap of 768 MB and may take 2,816. Three minutes after a restart, all 25 that had
run that long held about 3.1 GB each, at 2,000 transfers a second. Thirty of those, 14 nodes of about 1.5 GB and the callers
do not fit in 126 GB without swap. Nothing was killed: the kernel took 88% of the CPU, and no bank was served for 106 s.
The ledger then went on by itself. The last seven outages came up to 230 s late, so the run lasted 2,000 s.

**One thing was done by hand.** At 815 s, with under 1 GB free, `jcmd` set `SoftMaxHeapSize` to 4 GB on the callers' JVM, which
had committed 11. No node, gateway, limit or fault was touched. Five misses came before that. A stop of 4.5 s after a
leader was killed began just before it, so that figure may be the callers' and not the ledger's.

**The load sagged.** The callers first sent 89,430,941 transfers, of 120 million at the full rate. In two-minute periods
they offered 44,600 to 58,800 a second for the first 16 minutes, and 3,900 to 58,000 afterwards. The median wait of a
first attempt went from about 0.1 s to 0.2 to 1.0 s.

## The same drill again

The drill was repeated once, unchanged, on 396ae54. By then a gateway beside a member had a small G1 heap and compiled less, a
question moved on as soon as its node was gone, and a host's seatless nodes started after its gateways. **It failed again.**
Nothing was done by hand. All 51 outages and 28 conditions were dealt,
all 54 disks that lost power lost the write made just before, and each of the six wiped or rolled-back members logged that
it was fenced. The ledger ended with 91,464,252 transfers and cancels.

| Fault | Last bank's wait after the start command or the healing, s |
|---|---|
| Power loss on all seven hosts | **11.7, 16.3, 14.5, 14.4, 40.7, 14.5** |
| Power loss on one member's host, for the banks whose gateways are there | 8.0, 7.3, 8.5, **10.8**, 9.5, 7.6, 6.5, 7.7, 8.1 |
| A bare quorum returns after a kill; after a pause | 9.5; 2.6, 0.8 |
| A gateway is killed | 5.5, 9.7, **10.6** |
| Partitions, 12 times | 2.6 at most |
| One or two members are killed, paused, wiped or rolled back, or the watchers lose power, 18 times | 0.3 at most |

A wiped gateway was healthy after 14, 43 and 111 s, and one that was rolled back after 8, 8 and 14.

| Promise | Checks | Broken |
|---|---|---|
| `NOT_LOST`, `NOT_REORDERED`, `NOT_REPEATED` | 191,781,383; 182,907,463; 99,100,712 | 0 |
| `ONE_ORDER`, `NO_OVERDRAFT` | 14,232; 106,443,211 | 0 |
| `READS_ADVANCE`, `READS_TRUE` | 279,852; 365,877 | 0 |
| `REFUSED_STAYS_OUT`, `REFUSES_WITHOUT_QUORUM` | 8,088,040; 24,911 | 0 |
| `RULES_KEPT`, `FEED_WHOLE`, `RECOVERS` | 27,064; 232; 3 | 0 |
| `SERVICE_RESUMES`, for each bank's gap of a second or more | 742 | **136** |

No node offered a proof or was convicted, and the logs held none of 168 keys and tokens. A separate script over the
events also found no read that went back.

| | b2e846a | 396ae54 |
|---|---|---|
| Episodes over 10 s | 17 | 8 |
| Total power losses over 10 s, and their median | 6 of 6, 14.8 s | 6 of 6, 14.5 s |
| Power losses on one host over 10 s, and their median | 6 of 9, 10.6 s | 1 of 9, 8.0 s |
| A gateway's memory | About 3.1 GB | 1.1 GB at most |
| The least memory available | None | 57 GB |
| Transfers first sent, and the run's length | 89,430,941 in 2,000 s | 94,962,587 in 1,880 s |

So the memory is mended and one host restarts sooner, but **a total power loss is no better**. These are single runs, and the seed
does not fix where swaps put the seats.

**The misses.** Times count from the start command. Hosts 1 and 2 have five gateways, and the others four.

| At, s | Fault | Wait, s | What the logs show |
|---|---|---|---|
| 211 | Total power loss | 11.7 | Host 2 had two seats and the disk at 18 MiB/s. The other five members sat by 8.3. Host 2's last gateway listened at 9.7 and wrote at 11.4 |
| 564 | Total power loss | 16.3 | Five members sat by 6.9, and host 5's two at 16 and 18. A silent leader was replaced at 11.2. The last gateway, on host 2, listened at 7.3 and wrote at 15.3 |
| 930 | Total power loss | 14.5 | Five sat by 7.3, and host 5's two at 15. The last gateway, on host 2, listened at 6.8 and wrote at 13.7 |
| 1,037 | Total power loss, with 2.9% loss in a site | 14.4 | Five sat by 5.2, and host 5's two at 16 and 18. The last gateway, on host 2, listened at 5.9 and wrote at 13.9 |
| 1,447 | Total power loss, capped disks | 40.7 | Hosts 4 and 6 had two seats each, at 18 and 62 MiB/s. Host 6's members took 7 s to replay what took others 1.4, so the fifth sat at 14.8. The leader changed ten times from 15 to 34. All gateways but host 4's wrote by 19.7. There one wrote only at 39.6, and another wrote at 21.0 but had its calls time out, and then refused for want of a quorum while the ledger ran |
| 1,714 | Total power loss | 14.5 | Five sat by 5.8, and host 7's two at 20. The last gateway, on host 1, listened at 6.4 and wrote at 13.5 |
| 756 | Power loss on host 2 | 10.8 | The ledger ran. Four gateways wrote by 7.5. The fifth listened at 4.9 and wrote at 9.7 |
| 1,544 | A killed gateway | 10.6 | It listened at 6.0 and wrote at 9.9, on a host with almost no idle CPU |

The four total losses of 14 to 16 s share a pattern. The two members that shared a host sat only after 14 s, which left a bare quorum.
That quorum needed the members on hosts 1 and 2, each beside five cold gateways with no idle CPU. The ledger made about 8 to 14
blocks a second meanwhile, and those hosts' last gateways took 7 to 8 s from listening to writing. A lack of CPU is the likely
cause. No profile was taken. In the 40.7 s, host 4 was up to a quarter idle while its gateways waited, which points to its disk.

**The load** was 30,100 to 59,900 a second in two-minute periods. The last wiped gateway's rebuild put the final seven outages
about 100 s late.

## A third time

The drill was repeated once more, unchanged, on 3e534f7. By then an opening gateway asked the members for its last batches, and
went back to slow members when the only quick one said no. **It failed again.** [The next section](#the-last-runs-at-full-size) has the
waits. Nothing was done by hand, and all 51 outages and 28 conditions were dealt. All 54 disks that lost power lost the write made
just before, and each of the six wiped or rolled-back members logged that it was fenced.

| Promise | Checks | Broken |
|---|---|---|
| `NOT_LOST`, `NOT_REORDERED`, `NOT_REPEATED` | 182,273,202; 174,391,409; 94,984,189 | 0 |
| `ONE_ORDER`, `NO_OVERDRAFT` | 14,854; 102,185,837 | 0 |
| `READS_ADVANCE`, `READS_TRUE` | 252,920; 328,828 | 0 |
| `REFUSED_STAYS_OUT`, `REFUSES_WITHOUT_QUORUM` | 10,957,534; 23,360 | 0 |
| `RULES_KEPT`, `FEED_WHOLE`, `RECOVERS` | 19,904; 238; 3 | 0 |
| `SERVICE_RESUMES`, for each bank's gap of a second or more | 1,018 | **150** |

No node offered a proof, and the logs held none of 168 keys and tokens. A separate script over the events also found no read that
went back.

| | 396ae54 | 3e534f7 |
|---|---|---|
| Episodes over 10 s | 8 | 9 |
| Total power losses over 10 s, their median and the worst | 6 of 6, 14.5 s, 40.7 s | 6 of 6, 14.5 s, 20.8 s |
| Power losses on one host over 10 s, and their median | 1 of 9, 8.0 s | 1 of 9, 8.4 s |
| The worst wait after a partition heals | 2.6 s | 5.2 s |
| Transfers first sent, and the run's length | 94,962,587 in 1,880 s | 91,954,171 in 1,886 s |

So **the drill shows no gain from these changes**. The worst wait halved, but the seats lay differently: this time the disk at
18 MiB/s never had two.

| At, s | Fault | Wait, s | What the logs show, counted from the start command |
|---|---|---|---|
| 211 | Total power loss, capped disks | 12.4 | Five members sat by 7.2, and host 5's two at 18 and 20. The last gateway, on host 2, listened at 8.2 and wrote at 12.0 |
| 574 | Total power loss | 14.0 | Five sat by 6.6. Host 2 had two seats, and its last gateway listened at 8.3 and wrote at 13.4 |
| 945 | Total power loss, capped disks | 15.6 | Five sat by 7.3, and host 4's two not before 21. The last gateway, on host 2, listened at 7.2 and wrote at 14.7 |
| 1,042 | Total power loss, with 2.9% loss in a site | 20.8 | Hosts 4 and 6 had two seats each, and the quorum needed two of the four. Those had loaded by 6.4, and replayed at most 262 blocks until 14.0. Gateways wrote at 16.2 to 18.3 |
| 1,447 | Total power loss, capped disks | 13.6 | Five sat by 6.7. Host 2 had two seats at 62 MiB/s, and its last gateway listened at 9.4 and wrote at 12.6 |
| 1,713 | Total power loss | 15.1 | Five sat by 8.2, and host 7's two at 16 and 21. No gateway wrote before 11.2, and the last at 14.0 |
| 250 | A bare quorum returns after a kill | 10.2 | The fifth member sat at 8.1, and the first bank was served at 8.9 |
| 530 | Power loss on host 1 | 10.4 | The ledger ran. The last gateway listened at 5.3 and wrote at 9.6 |
| 669 | A killed gateway | 12.7 | Its log was not examined |

CPU use was not sampled in this run. The load was 24,200 to 59,900 a second in two-minute periods. One bank also waited 7.9 s
during the one-way partition at 631 s, although its gateway was outside the deaf site.

**Found by reading, and not reproduced.** On 3e534f7 an opening gateway stays with one member for as long as it answers. A liar
that sends one true batch every half second could so hold it up for minutes. No node lies in this drill. Since 508790e
the members take turns.

## The last runs at full size

**On separate machines**, with [faults from outside](../docs/chaos.md#faults-from-outside) drawn from a seed: 54 nodes and 30 gateway
processes in four sites 20 ms apart, with 15 million accounts and 60,000 transfers offered each second. Seven 8-core
virtual machines of uneven speed each ran a member, a standby and four or five gateways, five ran the watchers, and one
the callers. Waits count from the start command, so they include starting the JVMs.

| Minutes | Last bank's wait after a total power loss, s | After a bare quorum returns, s | The other promises |
|---|---|---|---|
| 21 | 9.3, **10.5**, 9.4, **10.6** | 9.97, 6.0 | Kept, over 63,586,073 transfers and cancels |
| 30 | 8.6, 7.6, **13.2, 13.9, 26.1** | 5.1, **15.7, 13.8** | **Not checked** |

**Both runs missed the 10 s,** on machines where swaps had put two seats. The 26.1 s came with one machine's disk capped at
18 MiB/s. They drew their faults from seed 1, and predate release 1.0.0. [An earlier
section](#thirty-minutes-on-separate-machines) has the waits after lesser faults.

**On [eight hosts made of one machine](../docs/chaos.md#hosts-on-one-machine)**, a virtual one with 32 AMD EPYC cores and 126 GB: one run of
`testkit/drills/hosts` with its defaults, which predates release 1.0.0 too. Six or seven processes share each host's four cores, half of what
they had above. **The run failed: it missed the 10 s in nine episodes, among them all six total power losses.**

| Fault | Last bank's wait after the start command or the healing, s |
|---|---|
| Power loss on all seven hosts | **12.4, 14.0, 15.6, 20.8, 13.6, 15.1** |
| Power loss on one member's host, for the banks whose gateways are there | 7.9, 7.8, **10.4**, 8.3, 8.4, 9.97, 9.1, 8.3, 9.8 |
| A bare quorum returns after a kill; after a pause | **10.2**; 2.5, 5.9 |
| A gateway is killed | 7.5, **12.7**, 8.4 |
| Partitions, 12 times | 5.2 at most |
| One or two members are killed, paused, wiped or rolled back, or the watchers lose power, 18 times | 0.4 at most |

- At every total power loss, swaps had left two seats on some host. In five of the six, a quorum had its seats within 8.3 s,
  and the rest of the wait was for the last gateways to open.
- The 20.8 s came with two seats each on two hosts, and 2.9% of one site's packets lost. The quorum took 14.2 s.
- The 12.4 and 13.6 s came with one disk capped at 18 MiB/s.
- A wiped gateway was healthy after 14, 54 and 117 s, as the ledger grew. One that was rolled back took 9, 11 and 14 s.
- Callers hold back while their bank has a backlog, so they offered 48,800 transfers a second on average, over 1,886 s.
- Sampled every 10 s from the second minute on, at least 59 GB of memory stayed available, no gateway held over 1.2 GB and no node over 2.5.

**No other promise that the drill checks was broken**, over 87,205,572 transfers and cancels, 252,920 reads and 23,360
answers without a quorum. Four nodes exported the same transfers and balances, no process ended by itself, and no log
showed a secret. [The last section](#a-third-time) has what the logs show of each miss.

## A hostile bank on real processes

`rogue` signs by hand, since a flood through the SDK would keep to its window and prove little. It runs in its own process,
so that its garbage is not in the small bank's waits. Its accounts pay themselves, which costs the members a whole transfer
and leaves the benchmark's check of every balance in force.

The first trial had seven members on one busy machine, with 5,000 transfers a second from the other banks for 10 s:

| The rogue sends | It has certified, a second | p99 of a bank that sends 10 a second, ms |
|---|---|---|
| Nothing | | 10.5 |
| 20,000/s to the leader; to the six others; to two of those | 19,985; 19,992; 19,971 | 13.4; 8.4; 10.1 |
| 500,000/s to all | 490,071 | 19.3 |
| 10,000 forged batches a second | 0 | 7.5 |

While it sent to the six others, the leader was once deposed as slow. The machine may have been the cause.
