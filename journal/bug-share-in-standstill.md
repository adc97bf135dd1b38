# A bank's `bank_bytes_per_day` never refills while ledger time stands still

**Found by** a model-run test of the fixes to ledger time.

**How it showed.** After all clocks had been two hours fast, a bank that had used its share could not pay again in over 60 s. Treasury approvals after the first 256 were declined as `quota_exceeded`.

**Cause.** `Standstill` refills only the allowances of membership. `LogUsage.bytesAt`, `LogShares` and `Allowances.takeSignatureCheck` go by the block's time alone.

**It is open.** The test is `StandstillRefillTest.aBanksShareOfTheLogComesBack`, which covers the bytes and not the approvals.
