# A new payment key, or an older folder, lost what only the tables' backup had

**Found by** three independent tests.

**How it showed.** After a lost disk and a rotation, a return that quoted its offer's debtor stayed `PDNG`. After an older folder was put back, the record's texts were missing for good.

**Cause.** A backup of the tables that the present key had not signed was not listed at all. From one that was, only the parties were taken, and not the mirror.

**Fix.** The parties and the mirror's rows are taken from every backup that the store does not descend from, except that of a twin which still runs.

**Test.** `BackupSuccessionTest.thePartiesOutlive…` and `theMirrorsRows…`.
