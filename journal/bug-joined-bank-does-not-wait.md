# A bank that joins after the upgrade pays a late bank's pacs.008 again

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** B01 paid under 2.0.0 and was suspended. Oak joined after the upgrade, took its customer over, and paid the resend.

**Cause.** Only a bank with a folder from before the upgrade awaits the others' marks. Another bank's mark `recorded` could tell a newcomer that the ledger is an upgraded one.

**Open.** It has no test yet.
