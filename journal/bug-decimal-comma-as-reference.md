# An unquoted `1,25` in every row is read as 1.00 with the reference 25

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** Under a header that ends `amount,reference`, a file whose every row was like `ID,B01-1,B02-1,1,25` was read as whole amounts with references.

**Cause.** `SplitAmounts` refuses such a pair of cells only if another row is narrower, or if it looks like thousands. Here every row is as wide as the header.

**Fix.** None: it is open. Refusing it would also refuse a file of whole amounts whose references all have one or two digits, until its amounts are given decimals.

**Test.** `KnownMisreadAmountsTest.aFileWhoseEveryAmountMayHaveAnUnquotedDecimalCommaIsRefused`.
