# `1'500.000` was paid as 1,500

**Found by** a model-run test of the clients, on a ledger in CLP.

**Cause.** A second kind of mark was always the decimal one, and surplus zeros were dropped. In parts of Latin America the apostrophe marks the millions.

**Fix.** Exactly three digits behind such a mark are refused as ambiguous: always with no decimals, and after an apostrophe with fewer than three.

**Test.** `SpellingsTest.withNoDecimalsThreeLastZerosAreNotDropped` and `anAmountIsNeverGuessed`. Both failed before.

**Cost.** A ledger with no decimals refuses an export that has three.
