# An expiry years ahead was rejected for having no offset

**Found by** a model's review of the code.

**How it showed.** A transaction whose own `XpryDtTm` had no offset from UTC was `RJCT DT01`. 2.0.0, which did not read that field, paid it.

**Cause.** Every time with no offset counted as unclear, though the doubt spans only 26 hours.

**Fix.** Its deadline is the earliest instant that it can mean, and it is `DT01` only from then on. What was paid keeps its status, since the rejecting cancel finds the id taken by the same seal.
The other times stay as they were: 2.0.0 rejected those and stored no reason, so a resend would lose its `DT01`.

**Test.** `OwnExpiryTest`, `IsoApiTest`.

**Cost.** Such a transaction can be rejected up to 26 hours before its sender meant it to expire.
