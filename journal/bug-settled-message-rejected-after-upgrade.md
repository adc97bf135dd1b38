# A pacs.008 that release 2.0.0 called settled is rejected after the upgrade

**Found by** a model-run test of the fixes to the commands. It is open.

**How it showed.** An id was paid as JSON and then sent as pacs.008, and 2.0.0 answered `ACSC`. After the upgrade the same bytes got `RJCT AM05`, which invites a second payment.

**Cause.** `Settler` keeps the answer `content_not_compared` only for the blocks of 1.0.0, but 2.0.0 gave it for its own blocks too.

**Test.** None yet. The same transfer made by this release is rightly a duplicate, so a true test needs a ledger that 2.0.0 wrote.
