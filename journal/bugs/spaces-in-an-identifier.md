# A pacs.008 was paid twice if only the spaces in an identifier differed

**Found by** a model-run test of the clients, on real processes.

**How it showed.** With no UETR, an `EndToEndId` of `INV  12` was paid, and then the same message with `INV 12`. Both had the same seal.

**Cause.** The content takes a run of spaces as one, and the derived id does not.

**Fix.** All spacings compete for one id, that of the tidy spacing. The tidy one pays under it. Any other first takes it with a cancel that names its own id, and pays only once that is certified (`Spacings`).
The ledger gives an id to one operation, so one spacing pays. The others stay `PDNG`, `spaced_otherwise`. That holds [within a message](respaced-twin.md) too.

**Not chosen.** Paying every spacing under the tidy id would change a published id. A cancel of that id would then stop nothing, and a gateway that has yet to upgrade would pay an exact resend again.

**Test.** `SpacedIdentifiersTest`, on real processes. Seven of its cases failed before.

**Cost.** A request with surplus spaces waits for one more certificate, and each such transaction adds a cancel. A respaced copy does not get the first status. A new payment is not paid either if its identifiers, `MsgId` included, are another request's but for spaces.

What an earlier release paid with surplus spaces is [found in the feed](respaced-copy-of-an-old-payment.md) from 5.0.0 on.
