# A transaction was paid after its own expiry

**Found by** a model-run test of the clients, on real processes.

**How it showed.** A pacs.008.001.14 transaction whose `AddtlDtTm/XpryDtTm` lay years back got `ACSC`.

**Cause.** `XpryDtTm` was read only in the header.

**Fix.** The transaction's own counts among its limits too. It was content already, so no seal changes.

**Test.** `OwnExpiryTest`, which failed before.
