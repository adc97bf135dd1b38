# An interrupted `genesis accept` could not be run again

**Found by** a model-run test of the operator's tools.

**How it showed.** After a full disk or a kill, every later run failed on a token that existed. The bank could not begin anew, since its keys were in the genesis.

**Cause.** Tokens and settings were only ever created. `genesis join` shares that code.

**Fix.** Until `cluster.json` is written, a token that exists is kept and the settings are replaced. `genesis describe` and `start-host` still refuse a half-made folder, which strands nobody: another folder will do.

**Test.** `ConsortiumTest`, whose first `accept` now fails half way.
