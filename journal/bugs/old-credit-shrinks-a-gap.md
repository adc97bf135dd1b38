# One old credit made an inbox forget newer ones

**How it showed.** It was found by reading, and then shown in a unit test. A bank's system had left 59,900 credits unacknowledged, of which the inbox held 50,000. Then one credit of an earlier height turned out to be owed too. The inbox never told of the other 9,900, nor of that one. Release 5.0.0 has the same code.

**Cause.** What a full inbox cannot hold is kept as a *gap*, a stretch of the feed to read again. A credit extended the last gap to its own place, which assumed that credits come in the feed's order. Two kinds do not: one with a short seal that only its message shows to be a return or a pacs.009, and one that the migration of the store finds again. Such a credit moved the gap's end to before its start.

**Cure.** A credit from an earlier page is held however full the inbox is, as a rejection is. Reading the feed again would not find the first kind anyway.

**Test.** `LongHistoryTest`.
