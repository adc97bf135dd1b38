# Copies that raced through a spare both paid before version 3

**Found by** a model-run check of clients' calls against the promises.

**How it showed.** 174 of 188 such races paid twice.

**Cause.** The spare left the rival ids out, since a writer of 3.0.0 could not read them.

**Fix.** It always sends them. Only 4.0.0 runs beside this release, and reads them under any rules. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `CopiesTest`, under version 2.
