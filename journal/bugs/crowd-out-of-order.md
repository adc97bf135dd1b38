# A file's like transactions were paid out of their order

**Found by** a model-run test of `submit`, on real processes.

**How it showed.** Two transactions of one amount and `EndToEndId` fell into different requests. The row after the second was applied first and took the money, and the second was declined.

**Cause.** The two were a crowd, and the first request claimed their message's name. The writer took that claim for a rival of the second, signed the rest, and left it to be sent again.

**Cure.** It has two halves. A gateway looks a crowd's claim up before it writes, and so takes its own crowd's for no rival. That alone is no cure, since the request before may not have sent the claim yet. So `submit` waits for the end of its earlier requests before one that continues a crowd.

**What failed.** A request had its crowds' claims certified before it sent its transfers. That kept the order, but `CopiesTest` then found a payment of a bulk that neither copy made, under version 3 of the rules.

**Test.** `ResendsApiTest.aCrowdThatSpansTwoRequestsKeepsItsPlaceInTheSecond` and `SubmitMessagesTest.aRequestThatContinuesACrowdWaitsForThoseBeforeIt`.
