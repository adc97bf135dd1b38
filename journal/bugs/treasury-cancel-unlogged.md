# A cancel with the treasury's token was not logged

**Found by:** a model-run test of the gateways.

**How it showed:** two payments were cancelled for good, and the audit log had no record.

**Cause:** what was logged went by the scope of the operation's kind, and a cancel's is `pay`.

**Fix:** both routes log a cancel whenever the token has `treasury`.

**Test:** `BanksApartTest`.

**Cost:** none.
