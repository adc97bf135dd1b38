# A pacs.008 that release 2.0.0 called settled is rejected after the upgrade

**Found by** a model-run test of the fixes to the commands.

**How it showed.** An id was paid as JSON and then sent as pacs.008, and 2.0.0 answered `ACSC`. After the upgrade the same bytes got `RJCT AM05`, which invites a second payment.

**Cause.** What could not be compared was called another transaction, unless 1.0.0 had paid it. The same mistake rejected what 1.0.0 had paid
once the directory gave its payee another account.

**Fix.** There is a third answer. If the id has paid this amount, between accounts that are these or that the directory may have given, and
nothing shows whether it was this transaction, the status is `PDNG`, `content_not_compared, but this id has already applied`.

**Test.** `UnsealedTransfersTest`, and two tests of `IsoApiTest` that had expected `AM05`.

**Cost.** That `PDNG` never ends. Blocks of 2.0.0 and of this release look alike, so it also holds for what this release pays as JSON.

**Not chosen.** `ACSC`, as 2.0.0 gave, would settle a second invoice that moved no money.
