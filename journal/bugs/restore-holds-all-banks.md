# A gateway process answered no bank until all were restored

**Found by:** reading the manual against the promises.

**How it showed:** every token got 503 `starting` for as long as the slowest restore took.

**Cause:** the table of tokens was published once, after the last bank had opened.

**Fix:** each bank's tokens are published when it has opened. `/health/BANK` follows its bank, and `/health` waits for all.

**Test:** `BanksApartTest`.

**Cost:** none. Eight banks open at a time, so eight slow restores still hold up a ninth bank.
