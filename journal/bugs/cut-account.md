# A CSV that was cut inside its last account paid another one

**Found by** a model-run test of the clients.

**How it showed.** `B02-1207` cut to `B02-12` was paid, with both control totals right.

**Cause.** The guard needed five earlier accounts of one length, which real lists lack.

**Fix.** The beginning of an account is another account, so no likeness to other rows can tell. A file with no last line
end is refused if it ends in an unquoted account or identifier, or where a `currency` or `action` would be.

**Test.** `CsvInputTest`.

**Cost.** A whole file of that shape needs a line end added, `directory.csv` included.
