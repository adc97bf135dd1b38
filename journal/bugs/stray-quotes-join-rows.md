# Two stray quotation marks joined rows

**Found by** a model-run test of the clients, on real processes.

**How it showed.** Two notes of a typed file were ditto marks. The first one's payee got the second one's 9,000.00, the other got nothing, and `submit` exited with 0.

**Cause.** The second mark closed the first, and a note of several lines was not looked at.

**Fix.** `JoinedRows` refuses a cell whose first line ends a row and of which a later line begins one, so that each needed column has a fitting value in its place.

**Test.** `TransferCsvTest.strayQuotationMarksJoinNoRows`, whose four cases failed before, and `aNoteOfSeveralLinesMayNameInvoicesAndAccounts`.
