# A writer that woke up deposed called an outcome new that a lookup had given

**Found by** the seed search: seed 920295 of `faults`, on 48286a74 and e6c49fc5.

**How it showed.** A bank's second gateway took over at 0.83 s, and the first was paused from 1.21 to 4.28 s. As it woke, it answered a hold with `replayed: false`, though a lookup had already given that outcome.

**Cause.** No letter of the second gateway had reached the first. A writer that had heard from no twin asked nobody before it called a resend's outcome new. Having no news of a twin does not prove that there is none.

**Fix.** Every writer asks the members first, with the poll that proves a refusal: a quorum must name its opening after the resend. A gateway that has taken over cannot hide from that, heard from or not.
The poll replaces the proven head that a writer with a twin used to fetch. It needs no certificate, so an overload does not cost a resend its `replayed: false`.

**Test.** `FirstAnswersTest.nothingIsNewAtAWriterThatWakesUpDeposedByAGatewayThatItNeverHeardFrom` failed before. The seed is among those that once failed.

**Cost.** One round trip for the first resend after a timeout at a bank with one gateway, and one less at a bank with two.
