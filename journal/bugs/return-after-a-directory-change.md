# A true return was rejected after a change of the directory

**Found by** a model-run test of returns.

**How it showed.** An offer from an IBAN was paid, and the directory then gave that IBAN another account. A return that repeated the offer's debtor got `RJCT AC03`. No money moved.

**Cause.** It was judged by today's directory before the offer was looked at.

**Fix.** If no credit fits by the directory, a party or the payer's agent that repeats the offer is the payment's. A gateway that lacks the offer answers `PDNG`, since the one that has it would pay.

**Not chosen.** Asking the offers first. A bank could then name another's customer in an offer under the same UETR, and make that bank's returns ambiguous.

**Cost.** A wrong recipient of an offered payment is rejected only where the offer is kept. A payment that was not offered has only today's directory.

**Test.** `ConsentApiTest.aReturnMayRepeatItsOfferWhateverTheDirectorySaysByNow`.
