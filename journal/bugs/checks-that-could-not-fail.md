# Drills and checks that could not fail

**Found by** a model-run comparison of each check with its promise.

**Cause.** Most were written to measure, and printed a figure that nothing judged. Two had been eased.

| Check | It now fails if | Seen failing on |
|---|---|---|
| `sites` | No view ends, or a transfer waits over 500 ms, or 1 s beside a liar | Doctored results, which 4.0.0's drill passes |
| `one-machine`, `catch-up` | Service takes over 10 s, or a timed wait never ends | A doctored 10.5 s, likewise |
| `outages` | There is no outage, or service comes over 10 s after `--returned` | Doctored timelines |
| `fail-leader` | The fault cannot be dealt or misses the leader, or a kill or freeze ends no view | A real cluster, with a fault that no node takes. 4.0.0's drill passes |
| `overload --via http`, `quiet-bank` | Nothing is refused, or a refused id is on the ledger | A real record of 600,000 transfers, with the answers of two calls exchanged |
| The fault run's 10 s | They pass, counted from the start command | `VerdictTest` |
| The fault run's refusals | A write is taken 3 s after its bank's last certificate | `VerdictTest` |
| First answers | With no fault, a call that paid alone hears `replayed` | A build that calls every answer a replay: `ReplaysTest` |

Logging which checks `VerdictTest` trips showed three that it never did: a read below another bank's answer, an export that goes back, and a transfer on other terms. Each now has a
doctored record. `SheddingTest` plays its story on one core again, where it asserts all but that something is shed.

## Still looser than their promises

- Refusals get 3 s and not 2, since [gateways miss the 2 s](refusal-comes-late.md). An expected failure holds them to that.
- `short-chaos` still counts from when processes listen. From the start command it took 7.4 and 9.7 s on a loaded machine, so CI would fail now and then.
- CI runs one seed of the fault run and no mutant, and the table of costs keeps its shorter runs, for lack of time.
- A test that lacks the public samples skips, and CI prints how many did.
