# A damaged directory index paid the account that a change had replaced

**Found by** a model-run test of the clients.

**How it showed.** With one page of the changes' index zeroed, 107 IBANs were back at their old account.

**Cause.** A damaged slot read as absent. Among the changes that means "not changed", and in the main file it rejects a
good payment for good.

**Fix.** Each page of slots has a checksum. All are checked when the index is mapped, which builds it anew on a
mismatch, and a search checks the pages that it reads. Three leads beside it were fixed too: a reload with the main file
missing emptied the table, `remove` in a column that was not read was taken as `set`, and a change could not mend a row
that contradicted the roster.

**Test.** `DirectoryTest`. Its earlier test of damage expected rows to be lost, and now allows none.

**Cost.** Mapping reads the whole index once, and a search sums 4 KB.
