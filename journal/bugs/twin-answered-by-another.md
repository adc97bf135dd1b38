# One twin's payment answered for another

**Found by** `OldIdsTest`, on messages that release 1.0.0 had paid.

**How it showed.** Two transactions shared their identifiers, accounts and amount. A resend got `ACSC` for both, with the id and place of the first.
By the same code, a later twin that was never paid would be `ACSC` too.

**Cause.** A transaction is also looked up under its first twin's id, and that release stored only accounts and an amount to compare.

**Fix.** Such a transfer settles a twin only under that twin's own former id. Under another it is `PDNG`, `content_not_compared`. Of two payments, a resend hears of the one under its former id.

**Test.** `OldIdsTest` compares each id and place, and adds a third twin.
