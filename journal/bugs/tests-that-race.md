# Tests that could fail now and then

**Found by** a model-run reading of the tests that use real threads or processes. None of these was seen to fail.

| Race | Fix |
|---|---|
| Balances, receipts and holds were read with the default timeout of 2 s | The tests' clients give such reads 30 s |
| A cluster was closed once its processes had been sent SIGKILL. The next test could meet their ports, or the removal of the folder their writes | Closing waits until they are gone |
| A running gateway could read its settings while a test was writing them | The file is replaced in one step |
| `HorizonApiTest` and `FailedBankTest` called a gateway that had only just started | They wait until it serves |
| `SlowDiskTest` read one node's metric and status after waiting for another's | It waits for each |
| `BusinessDayTest` read a log that is written through a queue | It waits for the line |
| `export balances` gave up early | [In the product](export-gives-up-early.md) |

To find more [stale counts](test-read-a-stale-count.md), the 207 tests over HTTP ran once on a build that publishes a gateway's status 300 ms late. One failed, in `FailedBankTest`. That build lets an old status overwrite `stopped`, which the real one cannot.

## Four tests that each failed once under load

`MessageKindsApiTest`, `QuietRestartTest`, `RefusedSeatsTest` and the moves of `RunAgainTest` were to run 50 times, and there was time for nine. Eight rounds passed, at load averages of
56 to 195 on 32 cores. During the ninth the machine ran out of memory, and its load average passed 1,200. A move then failed, since its node was not serving after the command's 120 s.
In the tenth, which was stopped, even `/health` went unanswered for 90 s. The first failures came at a load average over 400, so a starved start fits them, but that is not shown.
