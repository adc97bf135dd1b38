# A comma in a note moved another number into the amount's column

**Found by** a model-run test of the clients, in a dry run.

**How it showed.** Under `id,from,to,#note,amount,#checked`, a row that ended `Invoices 12,13,75.50` was read as the amount 13. Its note had an unquoted
comma and it left out its last cell, so it had as many cells as the header.

**Cause.** The reader looked for a split only in the amount itself.

**Fix.** If some row is shorter than the header, the file's writer leaves out last cells. `ShiftedCells` then refuses a row that has a second reading: one or more of its texts go on over
further cells, and every needed column still holds an id, account or amount as it should. `--total` rules out the readings with another amount, and no others.

**What no reader can find.** In a file whose rows are all whole, the shifted row is byte for byte a right one: `Invoices 12,13,75.50` is also 13 with a last cell of 75.50. Such a file is
read as CSV defines it, as 2.0.0 did, and only a total shows the mistake. [A later fix](note-read-as-deadline.md) added two more signs, and the optional columns. A directory is not checked at all, since the shape of its cells says too little and a refusal stops the gateway.

**Test.** `TransferCsvTest.aRowThatASeparatorInItsTextMayHaveShiftedIsRefusedIfOthersLeaveCellsOut` and `aFileWhoseRowsAreAllWholeIsReadAsItStands`, and `DirectoryTest.notesMayStandOnBothSidesOfTheColumns`.

**Cost.** A file with short rows, a text before its amount and a number after it needs `--total` or its missing separators.

**Wrong at first.** The first rule refused every row with a second reading, in any table. A model-run test of it found that ordinary files with a fee after the amount were refused, and that a
directory with notes on both sides kept an upgraded gateway from starting.

## Another currency's amount

`$12.00` in a row of USD refused the whole file, and `1,250` in a row of JPY was shown as 1.250. Such a row's symbol is now passed over, and a number with two
meanings is shown as written. `TransferCsvTest.anotherCurrencysAmountStopsNoOtherRowAndIsNotGuessedAt` has both.
