# A node that was killed while it caught up could seem to hold no certificate

**Found by** a model-run test of the core, as a lead from reading. It was not seen on real processes, where the moment is short.

**How it would show.** `restart report` shows no ledger at that node, and `audit` does not check whether a ceremony has voided its history.

**Cause.** A node that is far behind keeps one certificate for each run of up to 4,096 blocks. At a start it searched only its last 1,024.

**Fix.** The search goes on down to the first certificate or gap.

**Test.** `BehindTest.itsNewestCertificateIsFoundBelowAWholeRunOfBlocksThatHaveNone`.
