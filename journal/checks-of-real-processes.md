# Why the checks of real processes failed now and then

CI had failed once each in the drill `upgrade`, `DemoTest`, `scripts/short-chaos` and `ProcessesTest`, and the log of the fault run was lost.

## The fault run

It ran ten times on eight cores of a virtual machine whose other cores were busy. Builds shared its cores during runs 2 to 5. No run lost a transfer or gave a wrong answer. Two failed, and each on a time.

| Run | The longest wait after the blackout, s | What failed |
|---|---|---|
| 1, 2, 3, 4 | 7.4, 6.6, 9.8, 7.4 | |
| 5 | 10.2 | The 10 s |
| 6 | 6.6 | Two writes were still taken 4.2 and 4.8 s into an outage. Later a rival's offer ran out, 15 s after the blackout |
| 7, 8, 9, 10 | 8.2, 4.5, 7.4, 6.1 | |

**The cause is that the cores are full.** These are the first 7 s after the processes of run 6 listened again, by the kernel's counters for each thread.

| | CPU-seconds, of 56 |
|---|---|
| Two gateways | 18.2 |
| Seven nodes | 30.4 |
| The recorder, mostly for its own compiler | 6.8 |

Each gateway's threads waited ten times as long for a core as they ran. Its quick compiler got 0.5 s and waited 5.3 s, so the backlog was served by the interpreter. Answers then came after their callers' 3 s had passed, and counted for nothing.
A gateway that is so late is also deposed by its twin, which costs another second or two. We cannot know that the lost log showed the same, but its 144 s fit these runs.

| Way | Result |
|---|---|
| A higher priority for the compiler's thread | It needs root. Not tried |
| Compiling in the foreground | It [had gained nothing](ten-seconds.md) |
| Report a miss just after a restart, and fail only beyond 25 s | Built, and taken out again. [A second reader](eased-tests.md) showed that it would also hide one bank's wait of another cause |
| **Sixteen cores, with nothing beside them** | The longest wait of a whole run was 2.0 s |

The run's limits, load and seed are unchanged. It now has about a core for each process and the rest for their compilers, which is nearer to a deployment. The slow start on a crowded host is still a bug, and stays in the README with `StarvedHostsTest`.

## The others

| Check | Cause |
|---|---|
| `ProcessesTest` | [A command line that was read in pieces](bugs/partial-command-line.md) |
| `DemoTest` | It [had starved](quick-ci.md) beside other tests, and runs alone. Its payee also [stopped at one late answer](bugs/demo-payee-stops.md) |
| The drill `upgrade` | It had met [a cold spare](bugs/long-wait-in-an-upgrade.md), for which `up` now waits. It now starts from the preview. Beside a load of 280 it failed twice. Once a bank waited 14 s while the shared disk stalled both gateways, and once the old build never kept up. Beside less load it once had a wait of 22 s, with its eight cores full while the preview's gateways refused calls. It now has sixteen too, and then passed with a longest wait of 3.1 s |

**Not done.** Neither the demo nor the drill was run ten times on an idle machine, and nor was the fault run on sixteen cores. The tests that have failed once with no known cause were not repeated either.

**A mistake on the way.** The drill and the TypeScript client's tests were started side by side, and both installed the same packages. They now run one after the other.

## A lead

The fault run's later cent under a paid UETR makes the payee log that it was "credited twice". Any bank can raise that alert so. It was seen in a log, and is not cured.
