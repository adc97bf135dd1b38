# After the upgrade, a branch's new bank paid again what its head office's bank had paid

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** 2.0.0 paid an unlisted branch's message at B01. B04 upgraded with a row for that branch, and paid the resend.

**Cause.** A bank with a row of its own for a branch did not test the marks of the head office. But such a row does not show that the branch was always there.

**Fix.** The shortcut is gone.

**Test.** The row `FFFFDEFF123` of `UpgradedDebtorsTest`.

**Cost.** On an upgraded ledger, a branch at another bank than its head office must name its bank.
