# A file's like transactions were paid out of their order

**Found by** a model-run test of `submit`, on real processes.

**How it showed.** Two transactions of one amount and `EndToEndId` fell into different requests. The row after the second was applied first and took the money, and the second was declined.

**Cause.** The two were a crowd, and the first request claimed their message's name. The writer took that claim for a rival of the second, signed the rest, and left it to be sent again.

**Open.** One cure was tried: a request had its crowds' claims certified before it sent its transfers, and took its own claim for no rival. That kept the order, but `CopiesTest` then found a payment of a bulk that neither copy made, under version 3 of the rules. So it was undone. Only looking the claim up first is no cure, since the request before may not have sent it yet. Ending a submission at its first overtaken position has not been tried.

**Test.** `ResendsApiTest.aCrowdThatSpansTwoRequestsKeepsItsPlaceInTheSecond`, which is expected to fail.
