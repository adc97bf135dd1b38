# An empty date hides the header's, and a copy pays again

This bug is open.

**How it shows.** A pacs.008 has a `TxId`, no UETR, the `IntrBkSttlmDt` 5 January in its header, and a `CreDtTm` of 2 January. It is paid. A copy whose transaction has gained an empty `<IntrBkSttlmDt/>` is paid again.

**Cause.** `MessageReader` takes the header's date only if the transaction has no such element. With an empty one the transaction is undated, so the day of its stamp gives its id and its names. An undated transaction looks for its original one day each way, and no further.

**Why it is not cured yet.** 5.0.0 gives such a text the same id, so the id cannot change. A cure would keep it, and have the transaction also look under and leave the names of its header's date. Each copy would then find the other, unless 5.0.0 has paid the one with the empty date. For that case a dated copy would have to look at its stamp's day too.

**Test.** `RewrittenResendsApiTest.norIsItPaidAgainIfItsTxIdNamesIt`.
