# An unquoted `1,25` in every row was read as 1.00 with the reference 25

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** Under a header that ends `amount,reference`, a file whose every row was like `ID,B01-1,B02-1,1,25` was read as whole amounts with references.

**Cause.** `SplitAmounts` refused such a pair of cells only if another row was narrower, or if it looked like thousands and no row was clear.
Here every row is as wide as the header. A clear row proves nothing either: `5.00,beef` is as wide as `1,25`.

**Fix.** Two cells that read as one amount of this currency refuse the file, whatever the other rows look like. Only two things clear them: a last
column that every row needs, so that a split would show as a cell too many, and `--total`. A model-run test of that fix found that it
missed thousands behind an apostrophe or a no-break space, as in `1'250,75`; it now knows every mark that the reader of amounts does.

**Test.** `TransferCsvTest.cellsThatMayBeOneAmountAreRefusedUnlessATotalIsChecked` and `CsvInputTest`.

**Cost.** In a file with commas, a whole amount before a short number, such as `linked` as `1`, needs its decimals or `--total`.
