# The cursor missed the end of a queued offer

**Found by** [the final record](../final-record.md), and again by an independent test of payments by message.

**How it showed.** A payee's row stayed at `wait` long after its payer had heard a rejection, if the gateway that had handed the offer out had restarted.

**Cause.** A gateway notes a rejection only for an offer that its system has had in this life. The sweep that finds the others left out offers with a far deadline, whose payers were trusted to tell of their ends.

**Cure.** The sweep asks about those too, in every fifth round.

**Cost.** Each open queued offer that a system has had costs its payer one letter in such a round, within the sweep's 200 questions a second.

**Test.** `ForgottenOffersApiTest`.
