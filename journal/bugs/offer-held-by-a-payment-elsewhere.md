# An offer was held by an earlier release's payment to another bank

**Found by** a model-run test of the rule for copies, before its release.

**How it showed.** It was `PDNG possible_duplicate` with only the payer and the amount in common. A payment that its verdict had sent to another account was missed instead.

**Cause.** An offer has no payee's account yet, and that was read as any bank's.

**Fix.** The bank must agree, and an accepted payment counts for any of its accounts. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `DeciderTest`.
