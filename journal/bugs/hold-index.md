# A posted hold was reported as open, or as never placed

**Found by** a model-run test of a bank's books.

**How it showed.** After 60 bytes were cut off the `MANIFEST` of the index of holds.

**Cause.** RocksDB takes that for a torn write, forgets a table file, and replays its newer log. Each record of that log
listed all heights as read.

**Fix.** The index has no log, so it falls back as a whole. It has a new folder, `holds.2-…`, since an old one may be
wrong already.

**Test.** `HoldIndexTest` cuts the list at many lengths. `DayIndexTest` does the same to the index of days, which had no
such fault.

**Beside it.** A statement's temporary file was checked only by its sums, so damage to an id or a counterparty passed.
Each sorted run now has a checksum (`RunTest`).

**Cost.** A crash loses what was not flushed, which is read from the feed again. So is everything once after the
upgrade.
