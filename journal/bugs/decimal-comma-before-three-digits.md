# With three decimals, `75.000` paid 75 beside `0,250`

**Found by** a model-run test of the clients.

**How it showed.** In one file the comma was read as the decimal mark, and the point too.

**Cause.** `Points` took no comma before exactly three digits for a decimal one. The reader of amounts does, wherever it cannot separate thousands.

**Fix.** An amount's only mark, if it is a comma, always counts as a decimal comma. Where it could be the other, that amount is refused anyway.

**Test.** `CsvInputTest.withThreeDecimalsAPointIsDecimalOnlyIfTheFileAgrees`.

**Cost.** None.
