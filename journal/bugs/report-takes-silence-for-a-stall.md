# `restart report` took a silent process for a stopped ledger

**Found by** a model-run test of the operator's commands.

**How it showed.** After a TLS certificate was renewed on disk, the commands could not reach the bank's running processes. `report` went through on a running ledger, destroyed the voting key and held the gateway.

**Cause.** Its guard looked for progress, and saw none where nobody answered.

**Fix.** It refuses while a process of the folder runs and has not answered for 30 s, or turns its token away.

**Test.** `FirstReportTest.noReportIsMadeWhileARunningProcessCannotBeAsked`.

**Cost.** A process that hangs must be stopped first.
