# A plain transfer showed in the inbox as an accepted payment

**Found by** a model-run check of clients' calls against the promises.

**How it showed.** 20 of 2,000 transfers with a SHA-256 as their reference came as `ACSC`.

**Cause.** A seal was known by its length and first byte.

**Fix.** From version 4 a seal is longer than any plain reference. Before that, `SealCheck` also wants a likely version, and a key that came with a deadline as near as an acceptance sets, or a derived id. By arithmetic, one hash in about 1,500 still passes there if its transfer has such a deadline, and one in 3,000 if it has such an id. Such a transfer can have the very bytes of one that 4.0.0 paid on an offer, which a gateway must tell of though it never had that offer. Refusing those references would have broken the banks that follow the manual. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `SealsApiTest`, `ShortSealsApiTest`.
