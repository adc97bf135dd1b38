# A ceremony overlooked a bank, or a change of key, that it had no block of

**Found by** reading, in a model-run test of the fixes to the ceremony.

**How it showed.** A bank that was admitted in lost blocks is not in the plan's roster. Nobody waited for its word, so what it had certified was void unasked. Also a node noted a governance key only as it saw it replaced, so a state transfer skipped keys that came and went.

**Cause.** Nodes remembered single changes of key, and not the latest roster.

**Fix.** Each node keeps the latest banks and governance keys in `NODE.known-banks`, beside its identity key, with their place in the ledger: the number of restarts before it, and the height. Only a later place replaces it, so an old disk does not. If it is later than a plan's roster, a bank that the plan lacks needs `--void-lost-blocks`, and any other key is a replaced one, whatever lay between.

Honest members executed the admission, and noted it before any later block. Without that option every bank of the roster must accept the plan, so one of them asks.

**Test.** `LostRostersTest.theCertificatesOfABankThatWasAdmittedInLostBlocksAreNotVoidedUnasked` and `KnownBanksTest`.

**Cost.** One small synced write in a block that admits a bank or replaces a governance key.
