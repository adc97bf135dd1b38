# A header that did not join the block below it went unproved

**Found by.** The seed search: seeds 2540580, 2560231 and 3530587 of `liars` on d97caa40, and 3500423 on b7848052.

**How it showed.** A leader signed a header that did not stand on its own proposal below, and showed it to one member. No proof was made. In the last seed the liar lost its seat within 0.2 s.

**Cause.** The holder compared a header only with strays and with its proposer's own messages. The PROPOSE of a block that becomes final is no stray. Headers were also kept by who is in office: they were dropped at a swap, and not taken after it.

**Fix.** A header is compared with everything filed at the height below, and every statement from a member with the header above it. Headers are kept for as long as strays are, whoever holds the seat. A holder may also never get the lower PROPOSE. So whoever sees a stray PROPOSE passes on the same seat's PROPOSE of the final block below it. That needs no new message, where sending the header with the stray would have.

**Test.** `ParentsTest`, whose five cases with a cheat failed before. The seeds run in `SeedsTest`.
