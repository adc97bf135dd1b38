# An unquoted `1,250.00` was paid as 1.00, and other misread rows

**Found by** a model-run test of the commands.

| How it showed | Cause | Fix |
|---|---|---|
| `1,250.00` was 1.00 and a note, where rows left out a last optional cell | Only more cells than the header's showed a split | Two cells that could be one amount are refused, unless the other rows show that every row is that wide |
| A file cut in its first row paid that row without its link or deadline | A last row was compared only with earlier ones | An only row with no line end needs every column that is read |
| One row in euros and cents stopped a whole file on a ledger of yen | The amount was read before the currency | That row is `wrong_currency` |
| `cancel` exited with 0 for `account open A B` when A was declined and B opened | The command's id is only the first account's | It exits with 1 for a declined operation on an account |

The SDK's manual also said to give a whole group new ids after `linked_id_reused`, which would pay a leg that already had its outcome. It now says to renew only those in conflict.

**Test.** `CsvInputTest`, `TransferCsvTest`, `CancelCommandTest`.

**Cost.** A file whose every row has a whole amount below 1,000 and then three digits, such as `100,123`, needs decimals. A file whose every row has an unquoted decimal comma and no last cell, such as `1,25`,
cannot be told from whole amounts with a reference, and is still read as those.
