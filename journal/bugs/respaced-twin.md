# A twin was paid again if its identifier alone gained a space

**Found by** a model's review of the cure for [spaces in an identifier](spaces-in-an-identifier.md), and a model-run test of pacs.008 on real processes.

**How it showed.** Twins `A 1`, `A 1` were paid. A resend as `A 1`, `A  1` paid the second again. Also, a transaction that had to wait lost its id to the cancel of a neighbour with more spaces.

**Cause.** Several spacings in one request were let through together on the word of one of them. Nothing tied the others to what had been paid.

**Fix.** The exception is gone: of the same tidy identifiers, one spacing is ever paid. Within that spacing the first twin's seal covers the rest. In a request with several, the tidy one wins even if it has to wait, so the others keep ids that can be cancelled.

**Not chosen.** Paying them all behind a second cancel that covers the group. The tidy one would have to be certified first, against the document's order, and `submit` splits groups.

**Test.** `OneSpacingTest`. Six respacings each paid again before, on real processes. `SpacedIdentifiersTest.oneMessageMayHaveBothSpacings` demanded the exception, and went with it.

**Cost.** Of two different payments in a message whose four identifiers differ only in spaces, one stays `PDNG`, `spaced_otherwise`, and needs other identifiers. 2.0.0 paid both.
