# `searching` did not say that it might never end

**Found by** a model's review of the code.

**How it showed.** If the blocks of release 1.0.0 are lost before a gateway has read them, every new transaction with no UETR stays `PDNG`, `searching`.

**Cause.** Only those blocks show what that release paid, and the wait for them had the reason of a short search.

**Fix.** The reason names the blocks and the way out, a UETR. The manual adds another: the file `unsealed` of the bank's other gateway. The wait itself stays, since paying could repeat an old twin.

**Test.** `MovedTwinsTest.untilTheLedgerIsReadOnlyWhatComesBeforeADerivedIdIsCleared`.

**Cost.** None.

**Open.** The wait. `KnownUnreadBlocksTest` is expected to fail.
