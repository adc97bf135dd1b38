# A cheaper start, in place of one that takes turns

## The problem

On a [crowded host](crowded-restart.md) the processes took turns to start, by the clock, by marker files and by
niceness. The 10 s was missed all the same, and the turns had a miss of their own: a node that had just been seated was
held back for 9 s while the quorum needed it. They also reached into the follower, the disk and the SDK. We wanted to
delete them, and to pay for that with less work.

## The floor, and where the rest goes

One member was started alone on 15 million accounts, with about 100 blocks to replay, and sampled with `perf` until it
had its state. It took 6.3 CPU-seconds.

| Work | CPU-seconds | Needed |
|---|---|---|
| Loading the snapshot | 1.8 | 0.5 in the SHA instructions, and some of the 0.3 of unpacking |
| The two compilers | 1.5 | None, in principle |
| The main thread and loading libraries, mostly interpreted | 1.1 | Little |
| Replay of the blocks, and of the signing journal | 0.4, 0.3 | The first |
| The collector, the kernel and the rest | 1.2 | Touching 350 MB once |

So the floor is about 1.3 CPU-seconds, and we remain four times above it. A gateway has no large item: of its 2.2
CPU-seconds until it listens, a quarter is the interpreter, and nothing that it calls takes more than 0.15.

## Each change by itself

Variants ran side by side on a machine at a load average of 90 to 170, so these are CPU-seconds: a gateway's until it
listens, and a member's until it has its state. A member's total varied from 5.6 to 8.8 with no change, so its column
counts only the threads that a change touches.

| Change | Gateway, median of five | Member | Kept |
|---|---|---|---|
| None | 2.14 | | |
| A class archive with linked classes | 1.94 | 0.2 less | Yes |
| Native libraries unpacked by the build | 1.99 | 0.1 less | Yes |
| Both | 1.72 | | |
| The gateways' later quick compiling for every role | | 0.3 less | Yes |

A JVM with the vector module refuses linked classes, so the cache now has two files. That costs 70 MB and one more dump.

| Tried, in two to four runs each | Result |
|---|---|
| `-XX:AOTCache` with method profiles | **Worse.** A gateway took 2.5 against 2.2, and a member 10.6 against 7.5. The optimising compiler worked twice as long or more, we suppose on all that was hot in training, and loading took twice the CPU |
| The same, trained with the quick compiler alone | The profiles then keep hot code from the optimising compiler: loading took 6.6 against 1.8 |
| The JVM's usual compiler thresholds | 0.9 more for a member, and 0.6 for a gateway. So a shared host keeps its own |
| Lower thresholds for SHA-256 and the tree | No gain |
| Fewer collector threads, earlier tenuring | No gain. The collector's 0.1 to 1.3 seems to be the first touch of memory |
| For a starved sandbox, the optimising compiler for SHA-256 alone, by a directives file | A member of 15 million accounts took 6.7 against 10.8. But the demo on two cores took 94 and 99 s against 67 and 70, probably since all other code then stays in its profiling form for longer. Dropped |

The last row explains a fault run in which members on starved cores replayed for 11 to 17 s. Without the optimising
compiler, replay costs about twice as much and hashing a snapshot four times as much, and each member had a fraction of a core.

## The deletion

`testkit/drills/blackout` ran on a quiet 32-core virtual machine: seven hosts of four cores, each with a member, a standby
and four or five gateways, at 60,000/s over HTTPS. All were killed once in each run, and the variants ran in turn. The
middle one is the new build with its unlinked archive and packed libraries, so it still has the members' later compiling.

| Build | Last bank's certificate, s | Median CPU-seconds by then: member | Gateway | Standby |
|---|---|---|---|---|
| With turns, `7e7481bb` | 11.1, 7.9, 9.7 | 13.8 | 4.9 | 1.0 |
| Without them | 11.5, 10.3, 10.6 | 11.9 | 4.0 | 10.1 |
| And with the cheaper start | 8.9, 9.9, 9.5 | 11.2 | 3.4 | 9.4 |

The deletion alone seems to cost a second, and the cheaper start wins it back. Both differences lie within the first row's
range. What the turns really saved was the standby's start, a quarter of the host's CPU. In exchange a standby is now
loaded about when service resumes, where it had barely been launched. The demo on two cores took 73 and 75 s before.

This drill has no swaps, no second seat on a host and no slow disk, and [such trials have flattered us before](crowded-restart.md#four-cores).
`testkit/drills/hosts` was not run again, so its misses stand.

## Why three sets of flags, and not one

A process with a host of its own keeps Shenandoah, with which every figure for waits was taken. On a shared host that
collector filled each gateway's whole heap. We did not measure one collector for both. The watchers' idle class went with
the turns, and we did not measure all 54 nodes on one machine without it.

## A second pass

Early certificates, shared connections and sealing had landed, and about 200 of 9,600 classes came from outside the cache, nearly all of them
lambdas. Replay already left the tree unhashed until its end. We started one member alone on the same files again and again: 15 million
accounts, and 458 blocks with about half a million transfers to replay. The figures are CPU-seconds until it had its state, in three
runs side by side on a busy machine.

| Change | Flags | Before | After |
|---|---|---|---|
| Native SHA-256 where there is no optimising compiler. Java's was three fifths of the start | Small | 11.7 to 13.2 | 5.3 to 6.7 |
| The signing record decodes only unreleased blocks. It had hashed up to two segments. That thread alone | Shared | 0.75 to 0.93 | 0.18 to 0.35 |
| Vector hashing starts after the state is restored. This only moves the work, and was taken back: see below | Own host | 18.3 to 23.4 | 14.1 to 16.9 |
| The start command reads no genesis, measures the machine once, and sets up JSON beside the command line | | 1.6 | 1.5 |

The last row is mostly overlap, and wall times on that machine were too noisy to show it.

**A standby loads on demand.** It has no use for its state while the ledger stands still, so it loads once a peer shows a recent certificate,
once it learns of its seat, or after 5 s. This knows nothing of hosts or of other processes. The turns had held back a node that had just been
seated; here any peer's handover releases it. The price is that a standby is ready some seconds after the ledger, and that a handover which
no member has stored yet is followed by the newcomer's loading and not overlapped with it.

At first it also waited when no peer answered, which broke `DiskTest`'s promise that a node reaches its own blocks within a second with no help. It now
loads after 0.8 s of silence. The figures below are from before that, and some of their gain is lost wherever all members take longer than that to listen.

`testkit/drills/blackout`, on a 32-core virtual machine that ran nothing else, with all of the above:

| Build | Members have their state, median s | Last bank, s | CPU-seconds by then: member | Gateway | Standby |
|---|---|---|---|---|---|
| Before | 8.5, 8.0, 8.8 | 10.8, 11.0, 11.9 | 12.6 | 4.0 | 10.4 |
| After | 6.1, 6.4, 6.4 | 8.5, 8.6, 9.4 | 10.8 | 3.5 | 5.1 |

The machine's host withheld 3% of the CPU time in the first row and none in the second, and the gateways, which did not change, were a
tenth cheaper. So about half of the gain may be drift. The standby's column is not.

With `--apart`, four members and three gateway processes each had four cores of their own.

| Build | Members load, s | And replay, s | Last bank, s | Waits normal, s after the first certificate |
|---|---|---|---|---|
| Before | 1.3, 1.2 | 0.8, 0.7 | 5.0, 4.4 | Not measured |
| After, with vector hashing put off (`aa4eb1cb`) | 2.5, 1.1; 2.2, 1.1 | 1.4, 1.3; 1.6, 1.2 | 6.2, 5.4; 7.0, 5.8 | 5.6, 6.9 in the second run |

That is worse. The threads' times suggest that both first rounds had no finished snapshot yet and began at the genesis, so the rows may not
replay the same amount. A run that differed only in the vector hashing hit its time limit and gave nothing. With no gain shown, and
[a stall on record](crowded-restart.md#wrong-guesses) from putting it off, we took that change back. What remains was not timed in this layout.

| Looked at | Found |
|---|---|
| The first touch of memory | Up to a third of a start when the virtual machine's host has to back the pages, and a few percent when it has them. It is the main reason why equal runs differ |
| The weights of a snapshot's work | 1,762 small blocks took 2.1 CPU-seconds to replay, and the 458 large ones 2.4, so they stay |
| One set of flags for each role | A member costs 8.0 to 8.9 with the shared host's and 13.8 to 18.0 with those of its own host, so a crowded host cannot take the latter. The former leave code that runs once a block unoptimised for minutes, and we could not measure what that does to waits. Both stay |
| A member that is warm when it says that it serves | Its compilers use 2 to 7 CPU-seconds by the first certificate, and this JDK cannot store compiled code. Waiting for them would lengthen the outage by as much. Only a [spare gateway](gateway-failover.md#the-cold-spare) has idle time, and it now uses it |

## Left

- A member is still several times above its floor. What is left is spread over the interpreter, the compilers, hashing and fresh memory.
- One gateway process for a host's banks would save up to 11 of the host's 35 CPU-seconds.
