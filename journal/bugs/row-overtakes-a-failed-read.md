# A row of a file overtook one whose read had failed

**How it showed.** It was found by reading the payer's machine beside the code that it replaced, and then shown in the simulator. On a ledger that has switched to version 4 of the rules, a gateway had not yet read its feed. A file's second row had to be sought among the payments of earlier releases, and its third did not, since its `InstrId` began with `NOTACOPY`. The second was `PDNG`, `unavailable`, and the third was paid. The resend then paid the second, five heights later. With too little money for both, the wrong one would have been declined.

**Cause.** The old engine made one search for the whole file, and its failure held every new row. The new one asks only for the rows that have keys. `OrderedFile` held the file after a failed look at the ids, but not after a failed search or fetch.

A second way was older. When all rows of a request had failed, an empty submission still passed its turn, so the next request of the chain overtook it.

**Cure.** Any read that fails before the first submission holds every row of the file whose id is unused, and the turn does not pass. Rows that are resent still get their answers. An id that is open or expired holds nothing: the first is ahead of the file already, and the second would hold it for good.

**Tests.** `UnaskedLotsTest`. Its tests of the search and of the chain failed before the cure. That of the receipt passed before too, because that fetch fails only when the call has no time left to sign.
