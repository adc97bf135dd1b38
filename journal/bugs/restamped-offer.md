# A restamped offer kept the old deadline

**Found by** a model-run test of clients' records, from an earlier test's lead.

**How it showed.** The payer's gateway died, and its system resent with a new `CreDtTm`. The copy was accepted 2 s into its 7 s, and ended in `AB05`.

**Cause.** The payee let a copy succeed the first offer only once that was overdue. One that came sooner joined it, and lapsed with it.

**Fix.** A copy with a later deadline always succeeds the open offer, and keeps its verdict. A question by the old ticket is put to the payer with the new one, since the old one
would let another gateway of the payer cancel the copy as abandoned. That second part was found by reading, and has no test.

**Test.** `MessageLifeTest.aRestampedCopyOfAnOpenOfferHasItsOwnDeadline`.
