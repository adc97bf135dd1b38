# An export gave up after half a second

**Found by** a model-run reading of the tests for races, which also looked for why a node once gave no export just after a slow start.

**How it showed.** In the simulator, with COMMITs held for 3 s, an export with 10 s to wait got no state. A node then answers 503. The logs of the real case are gone, so that this was its cause is an inference.

**Cause.** A member's state runs ahead of its certificates. A read takes the state at once, and lets go of it if that height is not certified within 500 ms. That suits a gateway, which asks another node. An export has only one node, and nothing tried again.

**Fix.** `Follower.freeze` takes the state anew until its time is up. Holding the first one for longer was not chosen: in an outage its height is never certified, while a later attempt can look back to one that was.

**Cost.** At most one more frozen state for each half second that an export waits.

**Test.** `SlowExportTest`.
