# A UETR of version 8 was never paid

**Found by** a model's review of the code.

**How it showed.** On a ledger that 1.0.0 founded, it stayed `identifiers_missing` if its amount and accounts were those of an old payment.

**Cause.** The gateway took every id of that version for a derived one.

**Fix.** An instruction says when such an id is a UETR, and is then not searched for.

**Test.** `MovedTwinsTest.aUetrThatLooksDerivedNeedsNoIdentifiers`.

**Cost.** One more optional field, `uetr`, in `/v1/pacs.008/transactions`.
