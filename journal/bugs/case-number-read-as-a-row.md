# A note of two lines was refused as joined rows

**Found by** a model-run test of account files, on real processes.

**How it showed.** `account freeze --file` refused a quoted note whose second line was `CASE-4711`. 2.0.0 read it.

**Cause.** That line looks like an account, which is all that such a row needs.

**Fix.** A last line that has no separator before the closing mark is no row: a stray mark would stand in a text's cell.

**Test.** `TransferCsvTest.aNoteMayEndInALineThatLooksLikeAnAccount`.

**Cost.** A note with such a line in its middle is still refused.
