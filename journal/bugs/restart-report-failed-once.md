# A bank's `restart report` failed in a test of the ceremony

**How it showed.** In two whole runs of CI, `ConsortiumTest` had banks run `restart report` just after two members were killed, and one of those commands exited with 1. In both runs it was a newly admitted bank's, and in the second the other test of that class failed too. The messages were not kept. Five runs of single tests alone did not show it.

**The likely cause.** `Standstill` took any rise of a local height within 2 s for a ledger that still advances. A process that was behind when the ledger stopped rises too, and that bank's standby had just been restarted. The refusal comes before anything is changed, so the command could simply be run again.

**What changed.** After it has seen a rise, the command waits 6 s and looks again. It refuses only if the height still rises.

**Open.** The failure was never reproduced, so this is not known to be its cure.
