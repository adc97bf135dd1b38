# A title above a header was taken for data

**Found by** a model-run test of the fix for [agents above the header](agents-above-the-header.md).

**How it showed.** `"Payroll, Acme Ltd, weekly run, value date 2027-01-08"` refused a file that 2.0.0 read, and kept an upgraded gateway from starting. A payment above the header was still dropped if a
two-line note stood in a middle column.

**Cause.** Each line was also split with its quotation marks taken out, so one cell became several, and a row of two lines was never seen whole. Cells were matched as names of columns, with `_` for a space, so a text
that ended in a date passed for an account.

**Fix.** `Title` waits for the header, and reads all that is above it with that separator, as a spreadsheet would. An account is matched as it is written, with no dash in its bank's name. `bic` and `member` count only in the column `type`.

**Test.** `CsvInputTest` and `DirectoryTest.anAgentsRowAboveTheHeaderIsNoTitle`.

**Cost.** None.
