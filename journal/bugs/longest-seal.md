# A pacs.008 with the longest seal got 500, with its whole bulk

**Found by** a model-run test of plain use, on real processes.

**How it showed.** A flagged transaction with no date, a `TxId`, an `InstrId` and three identifiers of its debtor's agent got 500 at every attempt. By message, its neighbours were paid and their payer was not told.

**Cause.** Its seal has eleven names and 129 bytes, and that length was read as a signed byte. The sort of a day's statements had the same mistake. The test of a seal's last name had only nine.

**Fix.** Both read it unsigned. No release had long seals, and none is ordered before the switch.

**Test.** `ResendsApiTest.aTransactionWithTheLongestSealIsPaid`, `RunTest.theLongestSealIsReadBack`.
