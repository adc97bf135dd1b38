# The manual said that `stamp_zone` matters only at an upgrade

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** The setting had an offer rejected as too late, on a ledger that was never upgraded.

**Cause.** The sentence was older than offers, whose deadline is read in that zone.

**Fix.** `settings.md` says both uses.

**Test.** None, since the behaviour was right and has not changed.
