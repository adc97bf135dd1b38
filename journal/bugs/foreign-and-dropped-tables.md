# A statement lacked a day's entries, and a hold was never placed

**Found by** the seeded harms of [the index of ids](../whole-index.md), run on the other indexes. Neither was shown on real processes.

**How it showed.** After a cut in its list of files, the index of days had a day's totals and none of its entries. With another bank's files copied onto it, the index of holds called heights read that held this bank's holds.

**Cause.** A day's table is dropped at once, and the position that has passed it is saved later. If that was lost, as a crash can do after a gateway has caught up on four days, the table was made anew and empty. And only a folder's name said whose an index was.

**Fix.** An open day without a table is read again. Each index stores its folder's name (`RocksOwner`). The index of days also listed its tables before the check for [a list that never opens](index-never-opens.md), and now checks first.

**Test.** `DayIndexTest` and `HoldIndexTest`, `noHarmToAnyFile…`.
