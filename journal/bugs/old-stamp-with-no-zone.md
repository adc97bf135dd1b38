# A stamp with no zone was paid because it was old

**Found by** an independent test of a bank's daily use.

**How it showed.** With no `stamp_zone`, a `CreDtTm` with no offset was `RJCT TM01` at an age of 20 s, and was paid at an age of two days.

**Cause.** If no zone put the stamp within a minute of now, the limit ran from the call.

**Fix.** The stamp is read in the zone that makes it youngest, so one that is recent in no zone is late.

**What is left.** A stamp that is a whole number of quarter hours old, and under a day, is recent in some zone. Only `stamp_zone` or an offset can tell.

**Cost.** A sender with no offset whose clock is over a minute ahead is now rejected as late.

**Test.** `ByBankTest`.
