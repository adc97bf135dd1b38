# A comma in a note moved another number into the amount's column

**Found by** a model-run test of the clients, in a dry run.

**How it showed.** Under `id,from,to,#note,amount,#checked`, a row that ended `Invoices 12,13,75.50` was read as the amount 13. Its note had an unquoted
comma and it left out its last cell, so it had as many cells as the header.

**Cause.** The reader looked for a split only in the amount itself.

**Fix.** `ShiftedCells` refuses a row that has a second reading: one or more of its texts go on over further cells, and every needed column still holds what
such a column holds. The true reading of a shifted row is such a second reading, so every shifted row is refused, whichever separator it has, and whether
it moves an amount or an account. Three readings are taken not to occur: a text that begins with the separator, one that is partly in quotation marks, and an amount of 13 digits
under `deadline_ms`. `--total` rules out the readings with another amount, and no others.

**Test.** `TransferCsvTest.aRowThatASeparatorInItsTextMayHaveShiftedIsRefused`.

**Cost.** A file with a text before its amount and a number after it, such as a fee, now needs `--total` or another order of columns. Other rows cannot clear it,
since a shifted row looks just like them.

## Another currency's amount

`$12.00` in a row of USD refused the whole file, and `1,250` in a row of JPY was shown as 1.250. Such a row's symbol is now passed over, and a number with two
meanings is shown as written. `TransferCsvTest.anotherCurrencysAmountStopsNoOtherRowAndIsNotGuessedAt` has both.
