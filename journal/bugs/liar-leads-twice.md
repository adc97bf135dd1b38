# With a dark site, one liar could hold a transfer for over a second

**Found by** a search for the worst liar, in the simulator. The manual promised 1 s, by arithmetic and with no test of that case.

**How it showed.** Thirteen members at the national distances, one seed. The liar congests its turn, leaves a large bank waiting, ignores urging, and delays its blocks.

| The liar | Its blocks' delay, ms | The longest wait, ms |
|---|---|---|
| Opens the view after the dark leader's | 0, 100, 200 | 727, 833, 923 |
| The same, but its view ends before its first block | 225, 250, 275, 300 | 622, 587, 593, 590 |
| Leads, the site of its replacement goes dark, and it opens the view after that | 100 | **1,044** |
| The same after the fix | 100 | 808 |

**Cause.** The next view's opener takes no turn, nor does the first opener that is heard. But a site can go dark after the liar's turn has begun. The
liar then had all its deadlines twice for the same transfers.

**Fix.** A member in whose turn a view ended is doubted at once if it opens another before any block was executed. That is forgotten after more than f failed views.

**Cost.** An honest member is passed over in the same way, which takes one more change of view and no timeout. The worst liar still leaves under a
tenth of the second, and no member's lag is in these figures. Under lasting overload a liar gets 2 s.

**Tests.** `DarkSiteTest.norIfItAlsoUsesEachDeadlineToItsEnd`, and `norIfTheLiarWouldLeadBothBeforeAndAfterTheDarkSite`, which failed before.
