# Two more rewritings made a paid payment rejected

**How it showed.** A paid return named its payment by `TxId` and `OrgnlCreDtTm`. Its resend had that time in another zone, on another day, and was `RJCT NOOR`. A paid pacs.008 whose resend had gained or lost an empty element was `RJCT AM05`.

**Cause.** The stamp's day stands in for the payment's date, so the resend found no payment and had another id. A meaning covered every element, also those that say nothing.

**Cure.** A return that is dated by a stamp and finds nothing looks at the days before and after. A payment there leaves it `PDNG`, `conflicting_identifiers`. It is not paid, since senders use a `TxId` again on the next day. A meaning leaves out empty elements, but for those of another schema. A seal with no check of a meaning still cannot show that.

**Open.** Such a seal is one of 5.0.0, or of a payment with a UETR and no date, time or rate. A hash of the old text cannot show which empty elements that had. The safe cure is to answer
`PDNG`, `content_not_compared`, to all other content that has the paid amount and accounts. It has not been tried, and it would take the final `RJCT AM05` from true corrections.

The neighbouring days are also looked at only if the stamp's own day has no payment. If it has another with the same `TxId`, the resend returns that one. The cure is to look up the return's id
for each neighbouring day's payment first, and to repeat the answer of one that is used. It has not been built.

**Test.** `RewrittenResendsApiTest`.
