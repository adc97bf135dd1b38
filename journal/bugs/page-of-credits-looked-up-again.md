# An overloaded gateway looked the same credits up again and again

**Found by** the profile of a swamped gateway at full size. It spent 26% of its CPU in `StoredCredits.creditsFrom`.

**Cause.** While the process's room for letters is short, a bank holds only 256 outcomes, and notes the rest as gaps in the feed. Each reading looked up a whole page of the feed, told of one gap or of what fitted, and threw the rest away.
New credits took the freed room in between, so there were many small gaps. Overload thus made more work.

**Cure.** A page now serves all the gaps that it reaches. What does not fit is kept for the next room, until the next tick a second later.

**Cost.** For that second the rest of one page is in the heap, with no room charged for it.

**Test.** `LongHistoryTest.aFullHeapDoesNotHaveAPageLookedUpAgainForEachFewOfItsCredits` reads one page, where the old code read 80. The swamped gateway was not run again.
