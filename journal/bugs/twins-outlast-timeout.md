# A resend with many sets of twins outlasted its timeout at a spare

**Found by** a model-run test of the clients.

**How it showed.** With 1,500 pairs and a timeout of 0.2 s, a cold spare answered after 11 to 15 s.

**Cause.** Each set takes a round, which at a spare is a trip to the writer. Only an open answer ended the rounds, and a replay is never open.

**Fix.** A spare first asks, in one round, about all first twins whose outcome its own index has. That pays nothing, and their sets then need no round of their own.

**Test.** `SpareAnswersTest.aResendOfManyTwinsGetsEveryOutcomeByItsTimeout`, in simulated time. On real processes those resends then took 0.3 to 0.5 s, and ones with no twins 0.7 s or more.

**What remains.** Sets that the spare has yet to index still take a trip each.

**Not chosen.** Ending the rounds at the timeout would stop every resend at the same place, so that the rest of a long message were never paid.
