# Rewritings that made a paid payment rejected, or paid again

**How it showed.** A paid return named its payment by `TxId` and `OrgnlCreDtTm`. Its resend had that time in another zone, on another day. It was `RJCT NOOR`, or it paid again if that day had a credit with the same `TxId`. A paid pacs.008 whose resend had gained or lost an empty element was `RJCT AM05`.

**Cause.** The stamp's day stands in for the payment's date, so the resend meant another payment and had another id. A meaning covered every element, also those that say nothing, and many seals had no check of a meaning.

**Cure of the return.** The ids that it has on the other days are its kin, like a copy's names. So a resend gets the first answer, and the writer holds back the later of two texts that race. It makes no claim while one of those ids is used. Any other return that finds its payment only on another day is `PDNG`, `conflicting_identifiers`, since senders use a `TxId` again on the next day.

**Cure of the empty element.** A meaning leaves out empty elements, but for those of another schema. A seal with no check of a meaning never rejects what has its amount and accounts: the answer is `PDNG`, `content_not_compared`. That alone would have taken the final `RJCT AM05` from each true correction of a new payment with a UETR and no date, so those payments now get a check too. It costs them 8 bytes and an entry in the index of ids, as it does every dated payment.

**What was not enough.**

- The first cure looked at other days only if the stamp's own day had no payment.
- A look at the other days' ids before paying would still let two texts pay that are sent at once.
- One day each way is too little. `2027-01-04T23:00-12:00` and `2027-01-06T01:00+14:00` are one instant.
- Trying every zone of the date was taken to show that a seal is another's. It shows only that it is the same.
- An empty `IntrBkSttlmDt` in a transaction hid that of its header. The meaning now takes the header's. The id cannot, since 5.0.0 has paid under it.

**Tests.** `RewrittenResendsApiTest`, and `DeciderTest` for the seals of earlier releases.
