# A copy that gave its agent a first identifier paid again

**Found by** a model-run test of paying twice, on real processes.

**How it showed.** A `DbtrAgt` with only a name, an LEI or `NOTPROVIDED` was paid. With its BIC filled in, it paid again.

**Cause.** A copy looked only under the identifiers that it had, and never under none.

**Fix.** An identifier that either lacks is no disagreement. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `CopiesTest`.
