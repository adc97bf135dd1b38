# A paged search skipped the rows that ended between its pages

**Found by** an independent test of messages. No release had the bug.

**How it showed.** Of a payroll of 120 that was paid between two pages, 70 were on no page, and each page said `complete`.

**Cause.** Pages go from the newest key down, and a row gets a later key as it ends.

**Cure.** A page's position carries the height and time of the first page. Later pages also search what has ended since, and put each such row at the key that it had while it was open. Beyond 20,000 of those, `complete` is false.

**Cost.** Each later page makes that second search.

**Test.** `LongOpenRowsTest.aPagedSearchHasEveryRowOnceThoughTheyEndBetweenItsPages`.
