# A payer could make two messages for one seal with 2^72 work

**Found by** reading the project's own journal.

**How it showed.** A seal with a name kept 144 bits of its hash. No collision was made.

**Cause.** The name took eight of its 32 bytes.

**Fix.** From version 4, names and a payee's code follow all 208 bits. A payer can still write a short seal, or none, and `verify` and `verify-message` then say so. An offer's ref keeps 128 bits, since it must fit 35 characters. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `SealTest`.
