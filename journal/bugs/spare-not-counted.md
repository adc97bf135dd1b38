# The commands left a running spare uncounted

**Found by** a model-run test of the gateways on real processes.

**How it showed.** Beside a spare that was set up by hand, `add-spare` left the count at 2 with three gateways running. The new spare then stood in for the
absent one, and the writer said `replayed: false` of an outcome that the absent one had shown. And a spare that had been retired as the manual said was
started again by `up` or `add-spare`, beside a writer that stated `"gateways": 1`.

**Cause.** `add-spare` counted only the entries of `cluster.json`. Nothing held the stated number against those entries, and the manual did not say to remove one.

**Fix.** `add-spare` adds one to the most that the file lists, or that any gateway here states or has heard from. A note in the writer's folder keeps a run that is repeated after a
failure from counting its spare twice. For a spare that is listed already it announces the count again. `up`, `start` and `run` start no listed spare that another gateway
on its host does not count, and they start all the rest.

Run beside a gateway of 2.0.0, `add-spare` also failed and left the count in its settings, with which that release does not start. It now puts them back.

**Test.** Three in `FailedGatewayTest`.
