# A signer cannot be freed by banks that have since replaced their governance keys

**Found by.** Reading, in a model-run test of the ballots of the restart ceremony.

**How it shows.** A bank accepts a plan, the old committee goes on, and so many others replace their governance keys that too few can refuse: two of four banks, or 18 of the other 29. The signer stays out.

**Cause.** Refusals count under the plan's roster, and the signer's nodes learn no later one.

**Fix.** None: it is open. A refusal could carry a proven roster, but the old committee that proves it is the one that the signer must not believe, so it would need the chain of each key's replacements.

**Test.** `KnownRestartGapsTest.banksThatHaveSinceReplacedTheirKeysCanCallOffAPlan`, marked `@KnownBug`.
