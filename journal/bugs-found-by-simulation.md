# Bugs found by simulation

A seed repeats a run only on the build where it failed, so each entry names that commit. `failed-seeds.txt` keeps the seeds as tests, and
each bug has a scenario that does not depend on luck.

| Search | Seeds | Failed | Causes |
|---|---|---|---|
| First | 30,000 | 23 | Two bugs with clocks (3 seeds), and runs that asked for more than is promised (20) |
| Second, stopped early | about 87,700 | 11 | A lost block (7), and a signature that the checker missed (4) |
| Third | 100,000 | 3 | A finalization that nobody passed on (1), and a gateway that passed over live members (2) |
| Fourth | 100,000 | 1 | A member that never took its seat (seed 53658) |
| Fifth, stopped for time | 99,579 | 0 | |
| While the code was made faster, with rotations, suspensions and new banks added | about 30,000, over many builds | 4 | Tidying that held up votes (1), and a drill that threw (3) |
| Sixth | 100,000 | 0 | |
| Seventh, after a last change to pacing | 100,000 | 0 | |
| With the restart ceremony added | over 5,500 that reach it | 21 | Three bugs in the ceremony (7), a wiped node that shunned archives (1), and plots that were wrong (13) |
| Eighth | 100,000 | 2 | A refusal with the wrong advice (17440), and a plot that was wrong (89411) |
| On `912617a`, from seed 100,000 | 11,000 | 0 | |

No seed has shown a fork, a repeated payment, a wrong answer or an offence by an honest key. Two bugs lost certified blocks,
one let a single liar stop the ledger, two stalled a bare quorum, two left nodes behind for good, two left a read unavailable,
and three came from wrong clocks.

What the seeds that passed reached:

| Search | Build | Passed | Views | Blocks | Swaps | Fences | Convictions | Takeovers | Slowest resumption |
|---|---|---|---|---|---|---|---|---|---|
| Third | `a649b4a` | 99,997 | 20,023,370 | 30,908,296 | 69,370 | 248,764 | 41,134 | 331,541 | 6.3 s |
| Fourth | `2b785a9` and `6219246`, half each, with the same product code | 99,999 | 20,023,403 | 30,932,835 | 69,344 | 248,706 | 41,248 | 332,603 | 5.3 s |
| Sixth | `ff8c9e3` | 100,000 | 20,023,707 | 32,724,376 | 93,956 | 226,359 | 38,759 | 379,741 | 6.5 s |
| Eighth | `f49c4eb` | 99,998 | 20,036,215 | 33,704,254 | 101,223 | 281,127 | 39,098 | 400,390 | 6.1 s |

The eighth also reached 8,528 restart ceremonies, 146,891 key rotations, 62,720 gateway keys, 22,682 full blocks, 68,895 suspensions,
24,792 new banks, 1,120,445 opened accounts, 436,149 posted holds, 190,633 issues and redemptions, and 213,513 closed days.
At `3e534f7`, with seats spread over sites, the 5,000 seeds from 10,000 on passed. They reached 5,754 swaps (646 for crowding),
13,837 fences, 1,880 convictions, 20,177 takeovers and 442 restart ceremonies.

The seventh search (`f4a02ac`) gave exactly the sixth's counts, down to the number of steps, though the seeds were shared out differently.
That confirms that runs repeat across machines. It also shows that no seed reaches the one thing that had changed, the size of the
leader's window. Some seeds now have two banks that flood while COMMITs are late: in 24 of them, with a counter added by hand, the
window limited about 1,150 blocks and shrank from 8 MiB to 1.

## In the ledger

### The ceremony dropped a certified block

Seeds 239, 299, 402 and 673, fixed in `e39e4e7`. A member records its decision before it signs a COMMIT, but the record of the
COMMIT itself may be lost in a power loss. A report held only the blocks up to the last recorded COMMIT. When every machine lost
power and f+1 lost their disks, a block that a gateway had seen certified was then in no report. A report now holds every decided
block. `CeremonyTest` holds this, and `EpochChainTest` the next two.

### A receipt of a restart's own height did not verify

Seed 2738. That height's certificate has no signatures and rests on the handover that ends its epoch, which the receipt left out.

### Nodes that knew an epoch's certified end refused its restart

Seed 925. A swap was certified just before the disks were lost, and no report held that certificate. The banks signed the same
result, but a node that had the real certificate refused the form without signatures and never caught up. Each form now meets the other.

### A wiped node took the archives for liars

Seed 8297, fixed in `73dc0ea`. A node checks an archive's pledge with the identity key in its own state, which after a wipe is that
of the genesis. It shunned every archive whose key had been rotated since. Such a pledge is now passed over. Scenario:
`GovernanceTest.aWipedNodeCatchesUpFromArchivesWhoseIdentityKeysHaveAllChanged`.

### A node that was behind took a void block for a fork

Seed 17440, fixed in `c3c1606`. A watcher with damaged blocks came back an epoch behind. One report held a block beyond that epoch's end,
and another the next epoch's block of the same height. The watcher rightly refused to sign, but advised abandoning a branch. It now says
to catch up.

### A snapshot outlived the blocks beneath it

Seed 82776 and six more (`0dcc57c`). The block log is synced 200 ms late, because a member's journal holds each block until
then. A snapshot could become durable inside that delay. After a power loss the node loaded the snapshot and counted its
height as durable, and the journal let go of the blocks below. When this hit every member at once, those blocks were gone
for good. Balances stayed right, but their receipts could not be fetched, and a gateway could never rebuild its index.
Seed 82776 was traced to the missing block. Five others show the same stuck gateway after a power loss that closely
followed a snapshot, and 69719 was not traced.

The block log is now synced before a snapshot is written. The checker had seen this only when a gateway happened to need the
block, so every run now ends by requiring that an honest node holds each block. Scenario:
`SigningAndRestartTest.aSnapshotNeverOutlivesTheBlocksBeneathIt`.

### Nobody passed a finalization on

Seed 9420 (`a649b4a`), once in 100,000. A lying leader sent nothing to one honest member and withheld its own COMMITs. The
other two finalized with the liar's votes, so they never doubted it. The member in the dark saw only 2f FINALIZEs and never
executed, so there were only 2f COMMITs, and certificates stopped for good.

A member whose COMMIT waits now broadcasts its last finalization again. Scenario:
`LivenessTest.membersThatHearNothingFromTheLiarsAreShownTheFinalizationThatTheyMissed`.

### A gateway passed over live members for good

Seeds 20421 and 84869 (`a649b4a`). A feed read from height 1 stayed unavailable, which looked like another lost block. It was
not: the traces show every attempt at a member going to the same one, which could not serve it. The gateway took the other
two for gone, although they had restarted and were sending it certificates, and only a notice of a new connection could clear that.

The likely source is the simulated network, which can report the old process's connection lost after the new one is up. That
order was read from the code and not traced, and it has not been seen with the real transport. The simulator was left as it
is, since one wrong notice should not cost a gateway a member: any message from a node now clears the mark. With that
change alone both seeds pass on the old build, including the check that every block is held. Scenario:
`GatewayReadsTest.aMemberThatWasReportedGoneIsAskedAgainOnceItIsHeard`, which fails without the fix.

### A member never took its seat after a state transfer

Seed 53658 (`6219246`), once in 100,000. A member stored blocks up to height 50 and then fetched the state of height 66, in an
epoch that height 51 had opened. The block log's delayed sync then reported 50 as durable, which replaced the 66. A member enters
an epoch only once its opening is durable, so it waited for the next block, and in a bare quorum that block needed its vote.

The durable height that ordering knows now only rises. Scenario:
`StateTransferTest.aMemberThatStoresOldBlocksJustBeforeItLoadsALaterEpochsStateTakesItsSeat`. Its first two versions passed without the
fix: the member took its seat before the late sync, and then a second transfer rescued it. The third fails without the fix.

### Tidying the signing record held up the votes

Seed 12086 (`2a094f9`), once in about 7,000. A storm of views left 42 old segments in a member's signing record. Each takes a sync to
drop, and the first durable block had them all dropped in one task, on the loop that syncs votes. On a slow disk that took 9 s, and
the bare quorum needed that member.

| Dropping | Longest wait after 400 failed views, with syncs of up to 100 ms |
|---|---|
| All in one task | Over 4 s, where the scenario ends |
| One segment a task, with a chain of tasks for each durable block | 2.1 s |
| One segment a task, in one chain (chosen) | 0.9 s |

Scenario: `LivenessTest.tidyingUpAfterAStormOfViewsHoldsUpNoVoteForLong`.

### The simulator kept heartbeats behind a sync

That scenario later waited up to 2.3 s on some seeds, and any change moved it across its limit of 1.5 s. We suspected the annals' new syncs
and the loss of the pause between views. The log showed instead 4 to 9 view changes in 8 s with no faulty member, and on the scenario's seed
all were for silence.

The fault was in the simulator's model. A task that syncs runs at once, and what it sends is stamped with the end of the sync. `SimNetwork`
gave such a vote its place in the lane when the sync began, so the heartbeats that another loop sent meanwhile arrived behind it. A sync of
up to 100 ms thus silenced an honest leader. A real node hands a vote to its connection only after the sync. Now a message takes its place
when it leaves (`SimNetworkTest`). The node's code and the scenario are unchanged.

| Seeds 1 to 16 and 30 | Longest wait: least and most | Over 1.5 s | View changes in a run |
|---|---|---|---|
| Before | 769 and 2,261 ms | 4 | 4 to 9 |
| A message joins its lane when it leaves | 384 and 565 ms | 0 | 0 |
| The same with no tidying, to see its cost | 232 and 393 ms | 0 | 0 |

The scenario still fails if all segments are dropped in one task. With a chain of tasks for each block, it waits 1.2 s on its own seed and
passes, and 1.3 and 1.8 s on two others. Earlier simulated figures with slow syncs may include such false view changes.

### One slow clock in a bare quorum stalled every view

Seeds 198 (`05b293a`) and 88. Voters refuse a block more than a second ahead of their clock, and leaders stamped their
own time. With exactly 2f+1 members up and one of them 18 s behind, no block was notarized until that member led, and
each view before it cost the 2 s timeout. Leaders also waited out the timeout for a dead leader while views were failing.

A leader now holds its time back as far as a quorum needs, judged from the clocks in heartbeats, and a silent leader is
skipped at any time. Scenario: `LivenessTest.oneWrongClockInABareQuorumDoesNotStopTheLedger`.

### That quorum of clocks counted members that did not vote

Seed 11655 (`b920b03`), once in 30,000. A member that could be heard but could not hear had a good clock, and so stood in
for the voter with the slow one. The stall was back.

| Option | Verdict |
|---|---|
| Stamp the parent's time while views fail | Not built. After any outage, deadlines would be judged by a stale time even when all clocks agree |
| Always heed every member's clock | Not built. One liar could hold ledger time still for good |
| Heed every clock for the first 3 s after a failed view | Chosen. It changes nothing while clocks agree |

Scenario: `LivenessTest.aSlowClockInTheQuorumIsHeededEvenIfMembersThatDoNotVoteOutnumberIt`. Its first version passed without
the fix, because timeouts were still short. It fails without the fix only after a storm of views has stretched them.

### No snapshot was taken while ledger time stood still

Seeds 1669 and 25029 (`b920b03`). Snapshots wait for a tick of ledger time, so that all nodes choose the same heights. The
first fix above lets one slow clock hold that time still. The replay at a restart then grew without bound, and a node
without the opening balances never got a state. A block with its parent's time now counts as a tick. Scenario:
`LivenessTest.snapshotsGoOnWhileAWrongClockHoldsLedgerTimeStill`.

### A longer path passed for a slow ledger

Found by a scenario, not a seed. `LivenessTest.oneMemberDownDoesNotRaiseTheWaitForAsLongAsItIsDown` began to fail, with 77 ms against a
calm 61, and bisection blamed the change to the signing record above. That change had only moved the dice: with it undone, and on
every other seed tried, the wait still crept from 61 to about 73 ms in the course of the run, just inside the test's limit.

A gateway lets batches gather for longer when they take longer than its quickest one, which it took for a sign of a ledger short of
CPU. It never forgot that quickest batch, so any lasting longer path, such as to a leader in another site, stretched the interval
to its ceiling for good. The quickest time now rises by 10 ms a second. The test is unchanged, and eight seeds of it give 58 to 66 ms.

### One bad round trip kept a member from asking for 16 s

Seed 260975 on 79475931: a bare quorum was healed and served nothing for ten seconds. One of the three lacked four blocks that were
final but not certified, so only the other two could give them, and it could not vote without them. It had asked in vain while both were
down, and had reached the longest backoff, eight round trips. As the first came back, the only sample of that member's round trip was
the largest there is, 2 s, left from an earlier restart. The next request was fixed for 16 s later. The estimate was soon 26 ms
again, but nothing looked at it.

The leader's timeouts already had the missing principle: a wait is worked out from what is measured now, and has a cap well inside
the promise. `Wants` now keeps when it asked instead of when to ask, and waits 2 s at most. Each half has a test in `WantsTest`, and
`LivenessTest.aMemberThatLastAskedForABlockOverASlowNetworkAsksAgainOnceItIsQuick` fails without them. No other deadline is fixed from a
measured round trip: catch-up and the gateways' queries back off from settings.

The trace showed two more things, which were effects here and are left as they are. After eight seconds in which views finalized nothing,
all three members had overdrawn their turns, and views ended as `out_of_turn` every 35 ms. An account lapses ten seconds after it is
opened, which bounds that. And a member drops fetched headers that it has not backed two views later, even final ones, so it must fetch them again.

### Close calls

- **Leaders that send heartbeats and nothing else** each cost the full 2 s after a storm of views. Among 30,000 seeds the
  slowest resumption that passed took 9.97 s; that run was not traced, but such leaders cost 2 s each in seed 11655. The
  wait for a view's first block now doubles only to 1 s.
- **The evidence lane** compared each arriving vote with every stray of its signer. In runs with 200 views, one comparison
  function took 25% of all CPU samples. Strays are now indexed, and it takes 3%.

## In the tests

| Seed or test | What was wrong | Now |
|---|---|---|
| 494 | The checker wanted a PROPOSE for each block that got a NOTARIZE. The leader's signature on a descendant in the same view is enough | It accepts that, and nothing else |
| 912 and three more | A liar's COMMIT first appeared inside a handover, where the checker did not look, so it took a true certificate for a false one | It reads handovers too |
| 8750 and 18 more in 30,000 | A gateway was killed during its takeover. Its opening reached a leader later and superseded the live writer, as designed, after the run had stopped playing the bank's operator | The operator takes over again, but only once, and only if there was a rival |
| 10307 | A node wiped five times in ten seconds met the limit on fresh voting keys, which lifts with ledger time, while two of four clocks held that still | Clocks are set alike in the last stage, but only after nodes have caught up and only if one has met that limit |
| 121, 1940 and 12653 | The drill `slander` itself threw: without its identity key, when aimed at a node that joined after the genesis, and when its victim had lost its seat | It gets the key and a founding member, and forges for any seat |
| 27, 3628, 7462 and nine more | The worst day left a liar cut off, asked for blocks that f+1 lost disks may take with them, or met a refusal that tells the operator what to do | It heals the network, plans on a node that holds blocks, and needs enough banks for a committee |
| 29058 | The worst day wiped every archive after the one survivor had pruned, and then expected a gateway to fetch its chain | The run ends there. [security.md](../docs/security.md#beyond-f) names this limit |
| 89411 | A held-up journal kept a node from signing between the image of its disk and the rollback, so there was nothing to fence | The rollback waits for a vote |
| 190916, 220236 and 230419 on 79475931 | Before any fault, the member whose disk was to be rolled back gave up its seat to spread the seats, as it should. The plot then waited for a standby to vote | The wait also ends if the chain shows that very swap. A seat lost for any other reason still fails, and a member that has voted must still be fenced: `DiskFaultsTest` |
| Swaps | The simulated network did not deliver a node's messages to itself, as the real one does, so four members could not replace one of them | Delivered |
| Mutants | Two removals seemed caught by seed 198, which failed without them too | The script runs the seed again without the removal |
| `simulate` | A seed that could not be set up ended its thread, and the command reported the few seeds that had passed | It counts as a failure |
| p99 with each member down | The calm run had its leader in the gateway's site and the next leader was 10 ms away | All links are alike, with the same limit |

Seed 8750 shows a real hazard for a bank: a takeover that was abandoned can still unseat the writer later, which then
answers `pending` until it is told to take over again. A writer that takes over again now opens anew, which voids such an
opening before it can do so.

A later review found the first fixes for seeds 8750 and 10307 too generous. They let a writer stand down any number of times for no
reason, and no longer made nodes catch up under wrong clocks. The table shows what they are now.

Seed 3563 was a mistake of the plot too. A suspension took effect just before the worst day, and the plot handed that bank's report to
the ceremony, which refused it and named the bank. The plot now leaves such a bank out, as the manual tells operators to.

Seeds 5297, 5351 and 5452 blamed honest voters for a first block that "the leader did not propose". The checker had missed a proposal
that came before it knew the epoch, as in seed 2024. On the build where they failed, all three pass with 8a338070 alone, which changes no
node. Seed 7069 is of the kind of 3099 ([turns-under-attack.md](turns-under-attack.md)): its trace on b78dd269 shows members handing the
turn to each other for 10 s in a view that finalized nothing. `UnfinishedTurnsTest` holds the cure.

## Found by the last searches

A search of 9,985 seeds on 6a9ba3f9 failed five. Three more of the same kinds came from b7848052. None is a fork or a lost transfer.
The cures below were written while the code was frozen, and were not on main when this was written. With its cure, each seed passes on its own build.

| Plot and seeds | Build | Cause | Proposed cure |
|---|---|---|---|
| `faults` 2550796 | 6a9ba3f9 | No service from a bare quorum of a committee of four. A leader voted for a block whose time three clocks allowed. Then one of those members was lost, and another's clock jumped back by 8 hours. The third member of the bare quorum was already slow. That one tip was the base of every opening, and two of the three found it to be in the future | A member remembers the latest time that 2f clocks allowed when a block with it arrived, and accepts an inherited block up to that time |
| `faults` 3520467 | b7848052 | The same stall, with two of the three clocks set back by 38 minutes and by 2 hours | The same |
| `liars` 2540580, 2560231 | 6a9ba3f9 | One member alone held a header that did not join the block below it. That block became final in the next view, so its PROPOSE was no stray. The holder got that PROPOSE from other members, but compared only strays and the proposer's own messages | Compare each PROPOSE that a member sends with the header above it |
| `liars` 3530587 | b7848052 | Not traced. It fails in the same words | It passes with that cure |
| `liars` 3500423 | b7848052 | The liar lost its seat within 0.2 s. The witness forgot its headers at once, and the stray took a second | Keep the headers of a member that has left for as long as strays are kept |
| `liars` 2500214, 2540646 | 6a9ba3f9 | The check is wrong. A leader sent 30 blocks or more, each with 0.6 MiB of repeated batches, and members voted for them within a millisecond, before execution could judge one. The view then ended. [security.md](../docs/security.md) allows 32 MiB in flight, and the check allowed 16 | Allow one view's repeated batches, up to 32 MiB, and keep the old bound otherwise. Somebody else must check that change |

The stall is the one that [opening-a-view.md](opening-a-view.md) leaves open, and slow clocks can cause it as well as fast ones. It needs f+1 wrong
clocks in a bare quorum. The cure narrows it and does not close it: a member that restarts forgets the time, and a leader that hears
no quorum goes on making tips by the clocks that it does hear. We decided against remembering the highest reading of each clock. One jump ahead would
then vouch for a liar's time for good, and ledger time never comes back.

The cures for proofs leave a gap too, by our reading: a header stays unproved if its holder never gets the signed proposal below it, or gets
that from another member before the header.

## With more than 64 banks

A long roster alone misses the members' paths, since they count subscribers. Running 66 whole gateways made a seed about six times as slow,
so the added banks only subscribe. Counters in ten such seeds showed late COMMITs and holdings by changes in all nine plots,
withheld voted OUTCOMEs in six, and patient polls in the four that read feeds.

Of the first 350 seeds of `participants`, 1000010144 and 1000010259 failed, and no other plot did. In the first, two of six governors had lost their vote
0.1 s before two disks were lost, so no block log had those blocks. A plan needs two thirds of the stored roster, which is all that a verifier can
check, and of the last one too. It rightly refused, but "4 of the 5 needed" did not tell four governors whom to ask. It now names the
missing banks, and the simulated operators call on former governors only when so told. `CeremonyTest` has the case, with six banks.

With 66 whole gateways, one seed in about fifty broke `UNKNOWN_ONLY_IF_SO`. A participant's gateway runs through a ceremony, and then doubts its index
until the new committee vouches for it. A resend in those milliseconds got `unknown` for an outcome that it had given. It now gets `pending`.
Neither failure needs many banks: the first came of new seeds, and the second of dozens of participants with gateways where a seed had two at most.

## Found by fuzzing

| Input | Was | Now |
|---|---|---|
| A backup's list that is not UTF-8 | A stack trace | A refusal that names the backup |
| `cluster.json` with a field missing, or a path that the system cannot hold | A stack trace, in whichever command first used the field | Refused when it is opened |

## Missed by the search

Reading the code found leaders that stall or starve without ever breaking a rule, such as one that proposes only old heights.
Random liars do not keep to one such plan for long enough. `LyingLeaderTest` holds those cases.

| Also found by reading | Now | Test |
|---|---|---|
| A stream of forged or rival batches occupied the check threads, which stretched the members' timeouts | Each bank has a credit of wasted checks | `HostileBankTest` |
| A bank that revoked its key in mid-stream made an honest leader look like a padder | A change of keys excuses one window | `CongestionTest` |
| While blocks stayed large, a member that signed no results kept its seat | It counts as absent from 10 s behind | `MemberWatchTest` |
| A gateway got all handovers in one message, which would pass the size limit after about 8,800 epochs and stop the node | They come in pages of 256 | `ManyEpochsTest` |
| A key that had just been added was refused if the node that was asked was a block behind | The gateway waits for it | `GovernanceTest` |
