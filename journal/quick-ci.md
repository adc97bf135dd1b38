# A quick run before every merge, and stages side by side

All of `.ci/run` took 16 to 25 minutes on 32 cores, so it was seldom run before a merge. The aims were a run of under three minutes for every merge, and about ten minutes for everything.

## What each change gained

Each figure is from one run. "Idle" is a fresh machine of 32 cores that ran nothing else. "Crowded" is one that was shared, where the seconds of CPU say more than the time.

| Change | Before | After | Machine |
|---|---|---|---|
| Compile without lint, so that tests can start | 420 s | 59 s | Crowded |
| Lint apart from the build, with its files shared out among compilers | Part of those 420 s | 86 s, beside the tests | Crowded |
| Lint only changed files in the quick run | 395 s of CPU | 14 s for four files | Crowded |
| Leave out unchanged modules in the quick run | 485 s of CPU | None, if only the test kit has changed | Crowded |
| Run the modules' tests side by side | 441 s, the sum of the eight | 90 s | Idle |
| Run five seeds at a time | 993 s of CPU, nearly all on one thread | 373 s | Idle |

The whole quick run took 171 s and 976 s of CPU on the crowded machine when it left out no module, and about 110 s and 420 s of CPU when it left out all. The cost table is the largest part of that.

## Where the time goes now

One run on the idle machine gave the drills 8 cores, the tests of real processes 12, and everything else 12.

| Stage | Began at | Took | CPU |
|---|---|---|---|
| Installing tools, compiling and the start-up cache | 0 s | 105 s | 550 s |
| The TypeScript client, the fault run and the upgrade | 105 s | 418 s | About 2,200 s |
| The simulator's tests | 109 s | 568 s | 4,600 s |
| The seeds | 109 s | 373 s | 993 s |
| Real processes | 109 s | Stopped after 760 s, with 96 classes begun | Over 8,300 s |

We had guessed that the seeds were the trouble, and that tests of real processes mostly wait. They do not: they kept 11 of their 12 cores busy throughout, since every node, gateway and command is a new JVM. The whole run needs about 18,000 s of CPU, which is over nine minutes of all 32 cores. So no schedule reaches ten minutes, and a further gain must come from starting fewer JVMs.

After that run, real processes got 15 cores and the rest 9, which also take over the drills' cores once those are free. The longest classes start first, and the tests' commands no longer check whether `dist/` is stale. We expected about twelve minutes. Two whole runs on an idle machine took 1,071 and 1,029 s, which is no better than before. The tests of real processes took 932 and 899 s of that, though in the first they used only 6,500 s of CPU on their 15 cores. So something other than CPU sets their end. The tests of recorded releases share one lock for their ports, which is the first thing to look at.

In a third run the host took half of the virtual machine's time. The upgrade drill then failed on its own eight cores before anything was upgraded, since 5.0.0 never kept up with its load. So the fault run and the upgrade now come last, with nothing beside them. By their earlier times that adds about six minutes.

Later the Java tests got all 32 cores, with twelve JVMs for real processes in place of seven, and `OldIdsTest` was cut in two. The upgrade now runs beside the fault run and the TypeScript client's tests, which takes 293 s where the two drills took 405.
A whole run on a fresh machine then took 1,326 s, against 1,548 before. The suite had grown from 4,570 tests to 4,760 meanwhile, so the two are not alike. Real processes took 918 s, and the simulator 830 on its twelve cores. **The ten minutes are missed,** and both halves now end together, so only less CPU can help.

The next run took 1,558 s, and twelve JVMs slowed some classes fourfold. `SpellingsWithShortSealsApiTest` then outlasted the minute for which a short seal counts, and failed in three runs of three. We first took that for the queue's short wait.
Each of its cases now has a ledger that has just switched, and there are ten JVMs, which is two cores for each as before.

## Real processes with nothing beside them

With ten JVMs on twenty cores, a later run failed in `DemoTest`. Its logs showed round trips of 400 ms on loopback and 15 blocks in 30 s, on a machine whose load had been over 100 for a quarter of an hour. Nearly every whole run had lost one such test, and each time another.
We had believed that running both halves side by side saved time. It did not, since starved processes time out, retry and compile for longer.

Now all that only computes runs first, on all cores. Real processes follow in seven JVMs, and the demo runs alone. No test was changed for this.

| One run each, on 32 cores | Side by side | One after the other |
|---|---|---|
| The simulator | 830 s | 423 s |
| Real processes | 918 s | 637 s, and 28 for the demo |
| `LostRostersTest`, the longest of them | 868 s, in the run that failed | 367 s |
| All of `.ci/run` | 1,242 to 1,558 s | 1,531 s, with the installs and the build of 5.0.0 |
| The machine's load, in the tests of real processes | About 100 to 300 | 21 to 64 |

**The ten minutes are missed by a factor of 2.5.** The Java tests alone take over 19,000 s of CPU, which is ten minutes of all 32 cores, and the upgrade drill takes five minutes by the clock.

In a simulator's JVM the profile is flat, and the compilers take about as much CPU as the tests in the first minute. The serial collector saved 9% of the CPU in one run, and no time.

## Faults that never struck

The simulator's network now fails a test whose rule never touched a message. That exposed rules in 27 files.

- Most used `drop` or `alter` only to look at messages. They now use `watch`.
- Three made a rule that a parameter had switched off. They now make it only where it applies.
- Five are precautions against a message that need not come, and say so with `mayMiss`.
- Six did not test what they said. `BelowARestartTest` never showed the gateway another bank's proof, since nodes refuse that question and only replies were replaced. In `PostTest` one of the two lying relays carried no letter. In `StateTransferTest` the blocks were replayed before any manifest could be lost. In `EarlyAnswersTest`, `UnknownFateTest` and `AuditedBlocksTest` the story went on before the withheld message was sent. All six pass now that their faults strike.

The first quick run also found two bugs of the product: [an interrupted reader](bugs/interrupted-by-a-freed-filter.md) and [an uncounted connection](bugs/first-connection-not-counted.md).
