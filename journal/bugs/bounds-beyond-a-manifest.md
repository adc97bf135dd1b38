# Governance accepted bounds whose snapshots could not be read

**Found by** a model's review of execution, by arithmetic. It takes a heap of about 100 GB, and was not run.

**Cause.** The highest `new_accounts`, `open_holds` and `funding_references` allow 560,000 chunks, and a manifest holds 200,000.

**Fix.** `genesis build`, `propose set` and `approve` refuse more than 600, 30 and 30 million. That leaves room for 200 million opening accounts.
Execution is as it was, so that old blocks replay alike. An act needs the approval of honest banks.

**Test.** `LargestStateTest`. **Cost.** Lower maxima.
