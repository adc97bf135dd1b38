# A bank's `restart report` failed once in a test of the ceremony

**How it showed.** In one whole run of CI, `ConsortiumTest` had a newly admitted bank run `restart report --highest-seen 17`, and that exited with 1. Its message was not kept. The test passed in the whole run before, and in one run alone afterwards.

**Cause.** It is unknown. One guess is that the bank's standby was still catching up, just after its key had been replaced. `Standstill` takes any rise of a local height within 2 s for a ledger that still advances. That refusal comes before anything is changed, so the command could simply be run again.

**Open.** Nobody has reproduced it.
