# Recovering from an overload

## The problem

`testkit/drills/overload` runs seven members, 15 million accounts and the benchmark on ten cores. For a minute it offers over
three times what is certified, while two members are starved of CPU and a third is paused for 0.3 s in every second. Then the load
falls to 20,000/s, and the starved members stay starved. The aim: that load is served within 5 s, and every member is current within
20 s, in ten runs of ten. The sections up to [the principles](#the-principles-that-were-missing) tell how it grew one rule for each bad run, and that one tells what
replaced them.

The release, on a busy machine, one run each:

| Starved members | Offered | Light load refused | All current after |
|---|---|---|---|
| One core each | 600,000/s | 72%, to the end of the 30 s | At once |
| One core for both | 900,000/s | 45%, to the end | Over 29 s, and four fetches of the state |

## Causes, and what each cure gained

Each row is one run with one core for both starved members, at 900,000/s on a busy machine. Other changes landed between them.

| With | Served after | Note |
|---|---|---|
| Bounded searches of history, a gateway's back-off, no live batches for a member that is far behind | 14 s | No longer stuck, but 15 to 20 s of backlog had to drain |
| And `BacklogLimit` | 2 s | Waits in the overload fell from about 20 s to 1 s. Certified rose from 131,000 to 163,000/s |

- **Searches of history** queued without bound, so every answer came after its gateway had asked again. A repeat now replaces its
  waiting copy, and nothing waits over 1 s. Its gain was not measured apart from the gateway's back-off.
- **The gateway's backlog was bounded by the age of its oldest write.** That opens the door again whenever the oldest is young, and a
  second of the offered load is many seconds of work. Once overloaded, a gateway now holds only what the last second certified. Half
  a second was rejected on paper: a ledger that takes longer than that would shrink the limit for good.
- **"Far behind" was 256 blocks,** which under overload is 25 s. A profile showed the member fetching every batch from its peers beside
  its catch-up, for about a sixth of its CPU. It is now 2 s as well.
- **Fixed timeouts** made a starved node give up each source in turn, and each new request put another copy of the answer into its
  own queue. The simulator found this: one node stood at a height for over 5 s and asked for it 50 times. Timeouts now double once f+1
  sources have seemed slow. Together with pausing replay beside a sure transfer, 15 of 16 seeds passed where 14 had.
- **Honest COMMITs became strays** where a lagging witness held fewer than a quorum of them. f+1 members' own word now shows the
  result, with no signature check. Not measured by itself.

## The simulator's costs

Work is free unless a plot limits a machine's cores, so other seeds and scenarios keep their timing and their speed. An operation
stands for 200, so that a few thousand a second overload a ledger. The first scale was wrong: it made a block's header as dear as its
transfers, and a light load was then an overload too. Replies of 512 KB were wrong in the same way, since a task keeps the share of the
cores that it began with. With both corrected, 60 seeds of 60 pass.

The rate (25,000/s to 12,000), the gateways' windows and the least share of a core (0.3 to 0.4) had been eased along with those
corrections, for no such reason. They are restored, and **seed 87 failed**: a member with 0.38 cores asked for each block's batches
every 50 ms, 650 times in all, and read 2,900 copies for 20 s, with its peers' offers queued behind them, so it could choose no source. `Wants`
was made to repeat requests for only the first four blocks. Seed 10307 passed with that, and 87 did not. The next section has the cure.

**Finding the stuck overload** took three things that the plot lacked. The searches' cost was not among them.

| Plot | With the cures | Without the bound on searches and the gateway's back-off |
|---|---|---|
| 4 to 8 banks | Passes | 24 of 24 pass |
| 30 banks, whose results are lost once, for up to 1 s | 8 of 8 pass | 8 of 8 pass |
| 30 banks, with a fifth to three fifths of the pushes lost throughout an overload of 8 to 12 s | 12 of 12 pass | 2 of 6 fail |

A gateway gives a search 5 s, so the ledger sticks only once a member's queue is that long, and that takes many gateways that keep
asking for several seconds. Thirty banks with the windows of eight failed with the cures too: the first second lets in over 5 s of
work, so that plot divides the windows among the banks. A short, steep overload on a ledger with large windows is not cured.

## Copies that a member asks for

The missing principle: **no timeout can tell a lost answer from one that waits in the asker's own queue.** In seed 87 that queue was
many seconds long, and most of what the member read it had already.

| Repeats for batches | Relayed batches read in seed 87 | Result |
|---|---|---|
| For the first four blocks, on a timer | 3,246 | Fails |
| None to a member that owes 16 batches, until it has been silent for 2 s | 2,106, of 424 different ones | Fails. The queue was longer than 2 s, so each lapse added a block's worth |
| To such a member only for one batch, every 400 ms. Its arrival clears the debt (`Debt`, 40d306b5) | 1,191 | Passes |

A lapse that doubles was rejected on paper: after a long partition every member would be in debt, and the repeat would come up to 8 s
after the healing. A lane for offers was not built: it would let catch-up begin, and leave the CPU on copies. The single batch needs no new
message, and a liar can hold up only the requests to itself.

A search of about 14,000 seeds had 16 more in which a starved member was late. On the commit before the cure, 7 of those 17 still failed,
and on the cure none. First requests are not limited, so a member can still ask the leader for a batch that waits in its queue from the
gateway. The cure was not timed on real processes.

Of 200 fresh overload seeds with a few banks on the cure, and 200 more on ab7dcc1e, none failed. Of 50 with 30 banks on ab7dcc1e, two did.
311877 did not serve its light load. **311837 is not cured,** though later builds shift it to a pass. It has no flood of copies. Its member has 0.33
cores, and gets two answers of blocks a second while the ledger makes up to 150 blocks a second. It fetched the state of height 329 at
20.5 s, began four more fetches, and loaded none until 30.4 s. The rule that a state is not loaded when a newer is sure to come is the suspect.

**Votes keep their fixed rate.** Each resend replaces the last, so that load does not grow with a stall. Backing off, with a resend on each
new connection, was not built: a link that only lost packets heals with no new connection, and the pause would add to the outage.

## Copies that a gateway sends

In seeds 180157, 180277, 220477, 270387 and 280547 a light load was not served 5 s after the overload. Counting each member's
messages showed one cause. A member read every batch about four times from its gateway, and one that had once fallen behind up to
eight times more from its peers. So a third member, with a whole core or more, fell behind too, and the quorum was gone.

The gateway had the same fault as `Wants`: it took a stall for a loss. It resent 64 batches or 128 KiB, which for most banks is all
that they have in flight, and in an overload every gateway stalls. We tried resending the oldest batch alone (`912802d5`), with more on a sign
of loss: exactly what was resent has landed, or a member has just connected.

| With | The five seeds | Seed 311877 | Copies from gateways for each batch |
|---|---|---|---|
| Neither cure | All fail | Not run | 2.5 to 3.3 |
| The gateway's alone | All are served. In 280547 a starved member is then late | Not run | 0.07 to 0.4, in three of the five |
| `Debt` alone | All pass | Fails | 2.2 in 311877 |
| Both | All pass | Passes | 0.24 in 311877 |

Any change shifts a seed, so the copies say more than the passes do. The price is one more pause of 200 ms when several batches are
lost on a connection that stays up.
Over 140 seeds, the mean time to resume after the faults went from 353 to 400 ms. It was not timed on real processes.

**The gateway's cure was taken out again.** With it `LivenessTest.tidyingUpAfterAStormOfViewsHoldsUpNoVoteForLong` waited 1.507 s, over its 1.5, and
without it the test passes. That margin is thin either way, and we did not trace the extra wait. So gateways still send copies in an overload. A sign
of loss that costs no pause, such as members saying how far they hold the bank's chain, is the next thing to try.

A search of 12,319 fresh seeds, all plots, on the build with both cures (`6364ade0`) failed eleven, all in the overload plot. In 172397, 192157, 192347,
212397, 222837, 252357, 252837 and 282557 a starved member was not current in 20 s, and in 182607, 192607 and 202767 the light load was not served. Before these cures, 24 of 9,205 failed there.

**Two of 210 fresh seeds still fail with both cures.** In 600357 a starved member fetches one state after another and is not current
in 20 s. In 602727, which passes without the gateway's cure, the ledger had recovered and one gateway had not: it had missed the results
of batches certified seconds before, nodes declined its questions for 3 s, and it then read a few batches a page. It counted those
batches as backlog and refused the probe, 0.3 s before it had them all. Left to try: count as backlog only what lies beyond the
bank's proven head.

## Resends, and the starved members

On a quiet machine with three drills side by side, 800,000/s against 153,000 to 262,000/s certified:

| Benchmark | Starved members | Runs | Served after | All current after |
|---|---|---|---|---|
| As it is | One core each | 10 | 19 s once, otherwise not in 30 s | 10 to 27 s |
| As it is | One core for both | 2 | 5 s | Over 29 s |
| Does not resend a first attempt's `pending: overloaded` | One core each | 1 | 2 s | 4 s |
| The same | One core for both | 2 | 1 s | Over 29 s; about 39 s by one log |

No answer was wrong in any run.

That rate was under three times some runs' capacity, and the default had become one core each. Both are restored: 900,000/s, one core.

**A pending write is load that cannot be shed.** Its caller must send it until it is certified, and those twelve runs had 15 to 76
million resends. So the gateway must look at every write, however late. Counters at each place that answers `pending` showed where it
did not. The benchmark's JVM, which hosts the gateways, stands still for over 250 ms several times in a run.

| With | Runs | Resends | Served after |
|---|---|---|---|
| A woken gateway holds writes until it has looked, and the benchmark backs off | 3 | 0.08 to 1.6 million. Every first `pending` came from the full inbox | 1, 4 and 17 s |
| And room for 1.1 million operations in the inbox and among waiting callers, from 0.2 and 0.6 | 15 | None in 8, at most 1.0 million | 1 to 5 s |

Refusing at the inbox without a look was rejected: it would refuse ids that are paid.

**A starved member's CPU goes into waking up.** Of its 50% of a core, the threads that read gateways and votes took about 15 points,
ordering and evidence 6, the compilers 6, the collector 3, and catching up about 15. Much of its code never reaches the optimising compiler.

| Change | By itself | Kept |
|---|---|---|
| Read gateways and votes every 100 ms while far behind | Those threads fell from about 15 points to 11, in one busy run each | Yes |
| Store fetched chunks unpacked | Packing had 102 of the snapshot loop's 284 samples. Not timed alone | Yes |
| Do not load a state when a newer is sure to come | Not timed alone. The newer is often offered a second too late | Yes |
| Drop proposals, votes and COMMITs while far behind | First current after 31 and 32 s. Its ordering no longer knew that it lagged, and in seed 387 it led a turn | No |
| And count as far behind from 1 s until level | First current after 29 to 35 s | No |

| Starved members | Runs | Passed | Served after | All current after |
|---|---|---|---|---|
| One core each | 10 | 10 | 1 to 5 s | 0 to 5.1 s in eight, 17.1 and 19.8 s in two |
| One core for both | 2 | 0 | 1 and 2 s | Over 29 s. Current for a moment after 22 to 26 s |

The margins are thin: two runs were served after just 5 s. These runs came before the change to `Wants`. 

**Half a core is too little for 20 s.** There a fetch takes 4 to 14 s and a load 3 s, the newest snapshot is about 10 s old, and the
replay takes 7 to 17 s. Once level, the member must check every live batch, and falls behind again. Left to try: build the state from
the chunks as they come, which would hash it once and not twice, and let a member that is too slow follow certified blocks with its
ordering knowing so.

## The principles that were missing

About one overload seed in 80 still failed. Traces of four showed three causes, none of which another rule would have cured.

**1. A node takes each block one way.** A slow member paid for votes and batches that it could not use, and for the certified block
as well. In seed 172397 it signed 1,290 FINALIZE votes in 12 s while hundreds of blocks behind, and got 33 answers of blocks. On real
processes a member that had caught up fell behind again at once, since live traffic at 20,000/s needs more than half a core, and its
backfill started at that very moment. Now it [stands aside](../docs/storage.md#a-member-that-cannot-keep-up), and one signal, `Stance`,
replaces the catch-up's own idea of "far behind" and tells ordering, backfill and snapshots.

| Tried | Result |
|---|---|
| Stand aside after trailing the *certified* height for 150 ms | Wrong. Under overload a block takes longer than that, and three members of four stood aside at once. It now goes by the executed height, and needs over six blocks |
| Without asking whether the member is short of CPU | Rejected on paper: a leader that withholds batches could make an honest member look absent |
| A look every 50 ms, always | A needless timer on every member. Heartbeats now start it |
| Lead again at once on returning | Three returns of six were followed by a view change within a second, in one run. A member now waits for a turn's length |
| Telling gateways to leave it out | Not built. Decrypting what it drops is 2 to 3 of its 50 points of a core |

**2. Finish what you began, and measure before you begin again.** "Do not load a state when a newer is sure to come" was the livelock:
in seed 600357 the member fetched twelve states in 15 s and loaded four. That rule, and asking for the next state on finishing one, are
gone. After a transfer, replay gets as long as the transfer took, and its gain is the price of the next. Blocks that wait for
execution ahead of a load are passed over, since they had held one up for 4 s.

**3. Only an answer that travels behind the batches can tell a loss from a queue.** A stalled gateway resends its oldest batch, and asks
each member what it lacks. That replaces the guess from what had landed, and costs a real loss one round trip. The first version sent all
that was lacking, which was four times the backlog where every batch was lost, so it goes by pages that double. Counting only what lies
beyond the proven head as backlog was not needed.

Thirteen hard seeds, of which six failed before. "Done" is the time from the overload's end until the plot has
seen every node current, and cannot be under 5 s. Each change shifts the seeds, so the copies and the sweeps say more.

| With | Failed | Done, median and most | Copies from gateways for each batch |
|---|---|---|---|
| 1 by the certified height, and 2 | 2 | 9.1 and 18.0 s | 1.12 |
| And 3 | 1 | 9.3 and 16.3 s | 0.20 |
| And 1 by the executed height, and blocks passed over | 0 | 5.7 and 10.1 s | 0.18 |

| Overload seeds | Build | Failed | Done: median, 90th percentile, most | Over 10 s | Copies |
|---|---|---|---|---|---|
| 120 from 900000 | Before | 1 | 5.7, 9.4, 19.3 s | 7 | 0.96 |
| The same | All three | 0 | 5.1, 6.0, 9.9 s | 0 | 0.15 |
| 200 from 1000000 | And the changes below | 0 | 5.1, 5.9, 11.3 s | 2 | 0.15 |

**The 1.507 s of `tidyingUpAfterAStormOfViews…` has nothing to do with resends.** No batch is lost in it. Its waits come from five view
changes in a row for silence, with syncs of 100 ms, and any extra event shifts them: it was 1.67 s with the timer above, and passes without.
The likely cause is the simulator, which stamps a vote with the end of its sync and then keeps later heartbeats behind it on that lane. We
read that in `SimNetwork`, and did not test it.

### On real processes

With those three, a member on half a core spent about 33 of its 50 points on catching up, and replayed about 190,000 transfers a second. A
fetch took 8 to 11 s and its load 2.5 to 4 s. All three runs failed, current after 27 to 29 s.

| Change | Evidence |
|---|---|
| Put the state together as its chunks come | The load fell to about 1 s. The fetch did not get shorter |
| Pace a snapshot by the schedule's period, not by the time since the last | Writing that missed one tick was slowed so as to miss the next. Members wrote one every 5 to 15 s, and then every 6 to 8 s on a lighter run, but still every 6 to 14 s on heavier ones |
| Put off own snapshots for 48 units, not 12; tick ordering every 50 ms; check no certificates for it | Ordering fell from 3 points to 2. Not timed apart |
| Pause reading only after a small read | Gateways had begun to share a connection, which the pause capped at about 10 MB/s, by arithmetic |
| Price a transfer at 2.8 million, not 1.6 | Two fetches took 14 s each, and those members ended later than their twins, which only replayed. A price of 1.1 million had been tried first, on a wrong estimate |
| A woken gateway waits up to 3 s more for its look | Six runs in a row had been served only after 6 to 30 s, three of them with 5 to 8 million resends. Counters on a busy machine showed every `pending` to be a refusal whose look had not come in 1 s |

Ten runs of `ccc46f64`, in rounds of three side by side. **Five passed.** No answer was wrong, and no starved member fetched a state in the last 45 s of
the overload or after it.

| Round | Certified/s | Served after, s | All current after, s | Passed |
|---|---|---|---|---|
| 1, with 633 s of waiting for the host's CPUs | 151,420; 152,930; 161,814 | 30; 30; 30 | 22.7; 12.3; 28.4 | None |
| 2 | 270,577; 271,881; 274,134 | 1; 2; 1 | 5.3; 6.9; 4.7 | All |
| 3 | 268,658; 281,634; 263,211 | 2; 2; 1 | 21.3; 20.0; 24.4 | The second |
| 4, alone | 295,642 | 1 | 10.2 | Yes |

Two causes remain, and neither was traced.

- **A backlog of pending writes.** Round 1 ended with 3 to 4 million transfers open. Writes that were left `pending` are the suspect, as before:
  they cannot be shed, so the overload outlives its cause. A look that is over 4 s late, or a quorum that seems lost, still gives them.
- **A member that has caught up is seen behind once more.** In round 3 the logs show both starved members current after 5 to 15 s, and never 2 s
  behind again. So one had no new height for 0.5 s, or did not answer the drill in 1 s. Its attempts to vote again are the suspect: while it tries,
  it pulls blocks only after 100 ms without progress. Left to try: go on following certified blocks until its own ordering has decided one.

With early certificates, 150 more overload seeds from 1100000 all passed. Without the cures of the stuck overload, seed 37 fails, and 23 other
seeds with 30 banks do not.

## The last two causes

Counters in the gateways and a poll of one starved member's status, on real processes, traced both. The counters cost CPU
themselves, so these runs certify less than the drill does without them.

**A gateway stopped shedding just when it had to.** Thirty gateways in one starved JVM took themselves for frozen hundreds to
thousands of times in a run, and each time held their writes for a look. Four things then fed each other.

| Fault | Cure |
|---|---|
| The look was a read, and a member gives a read up when its certificate takes over 0.5 s. Answered looks fell from 60 a second to under 10, and the held writes became `pending` | A batch that was signed after waking and is certified proves more than that read, and overloaded members do deliver it |
| Nothing was signed during the hold, though only a refusal needs a look | What there is room for is signed at once |
| The limit on the backlog lapsed after 2 s without a refusal, and a frozen or holding gateway refuses nothing. A window and a queue for each of 30 banks then hold about six million transfers | Frozen time is no calm |
| Up to 1.1 million held writes were released in one task, which the gateways on that thread took for the next freeze | Short turns |

The principle: **what sheds load must not depend on anything that the overload takes away.** Each cure has a test that fails without
them (`WokenGatewayTest`, `BacklogLimitTest`). On real processes they were timed only together, two runs each:

| Cores | Build | Certified/s | `pending` for want of a look | Open at the end | Served after |
|---|---|---|---|---|---|
| 7 | Before | 46,643; 90,788 | 3.1 and 3.0 million | 26 and 16 million | Not in 30 s |
| 7 | After | 95,736; 139,838 | 0.36 and 0.25 million | 12 million; none | Not in 30 s; 18 s |
| 8 | After | 127,317; 156,244 | 0.37 and 0.12 million | None | 22 s; 28 s, by a late stall of the whole ledger |
| 10 | After | 199,825; 230,671 | 0.17 and 0.01 million | None | 4 s |

**Not cured: a gateway that lacks the CPU even to refuse.** A refusal needs a look at the index. On seven or eight cores calls waited
10 to 37 s in the inbox, and ended `pending` by their timeout or by its bound. Only the caller can shed that load.

**A member let go of certified blocks before it had hold of its own ordering.** The age of its newest certificate was under 0.1 s
while it stood aside, and 0.3 to 0.7 s at its attempts to return. It also drew its blocks from the other starved member, which was
simply next in the list.

| Tried | Result |
|---|---|
| Follow blocks until its own ordering has decided one | Not built. A member that decides one block can still fall behind at the next |
| Follow for 4 s after returning | Wrong by itself. The blocks kept it level, so it did not stand aside again. In both runs on ten cores the starved members were over 2 s behind at 28 s. We suspect its turns and its deferred work, and did not trace it |
| Follow until 4 s have passed without strain, and judge it meanwhile by what it decides itself | Kept. Not timed apart from the next |
| Draw last on a member whose heartbeat asks for no turn | Kept |

Ten runs of `b1f6031f`, without counters, in rounds of three side by side. **Five passed, as before.** No answer was wrong, and no
transfer was left open.

| Round | Certified/s | Served after, s | All current after, s | Passed |
|---|---|---|---|---|
| 1, with 201 s of waiting for the host's CPUs | 164,281; 172,069; 165,036 | 30; 17; 30 | 28.9; 21.5; 24.9 | None |
| 2 | 222,988; 216,627; 218,851 | 4; 8; 4 | 6.0; 15.9; 17.1 | The first and third |
| 3 | 267,941; 279,812; 274,117 | 4; 10; 3 | 9.6; 9.4; 11.0 | The first and third |
| 4, alone | 284,368 | 1 | 4.0 | Yes |

Outside round 1 no member was seen behind after 17.1 s, where two runs of seven had been late before. But the light load was served
later, after 1 to 10 s against 1 to 2 s. Much else had landed between the two builds, and we did not time them in turn on ten cores, so
the cures above may be the cause. What is left:

- **The whole ledger stands still for 0.4 to 0.7 s** some 9 to 25 s after the overload. Healthy members showed it in five runs, and in
  round 3 it coincides with the 10 s. A change of view in a starved member's turn, and snapshots or sealing, are the suspects. Not traced.
- **Round 1** was the slowest in both sets of ten. Gateways that lack the CPU to refuse are the suspect, but these runs had no counters.

Of 40 overload seeds from 1300000 on this build, none failed.

## A bound on the log

Only throughput bounded what one bank could add. At first each member counted `bank_bytes_per_day` for itself and applied it at its
door. A liar could relay or propose past that, a restart reset it, and a liar could spend an honest bank's share by replaying its old
batches, since those were charged too. The count is now in each bank's replicated state, for applied batches only.

| Who keeps the bound | Verdict |
|---|---|
| Execution refuses the batch | No use: a refused batch is stored too |
| Voters refuse the block | Rejected on paper. They vote before they have executed the parent, and at different heights, so a bank at its limit could split them over an honest block |
| Leaders hold back, and the excess counts as padding | Chosen. It is judged on final blocks, so all agree, and it needs no new doubt |

A fixed slack between the leader's rule and the offence would frame a leader whose execution lags by more. So the leader reckons each
batch that it has not executed at the largest size, which is exact at any lag. Voters stop claiming a bank's batches 16,384 of those
before the end, so a leader that rightly holds back is not blamed for withholding.

The price: a liar can still add what padding allows, 256 KiB and up to 32 MiB in flight, each time that it is deposed. It could do
that with junk already. A bank in the last 8.6 GB of its share is protected from a censor only by turns.
