# An empty date hides the header's, and a copy pays again

**How it showed.** A pacs.008 has a `TxId`, no UETR, the `IntrBkSttlmDt` 5 January in its header, and a `CreDtTm` of 2 January. It is paid. A copy whose transaction has gained an empty `<IntrBkSttlmDt/>` was paid again.

**Cause.** `MessageReader` took the header's date only if the transaction had no such element. With an empty one the transaction was undated, so the day of its stamp gave its id and its names. An undated transaction looks for its original one day each way, and no further.

**The kind** is any copy that loses the element which gave its day. Going through those elements found four more cases.

| Case | Cure |
|---|---|
| An empty or blank date hides the header's | The id stays that of 5.0.0, and the names take the header's date. It also leaves one name on its stamp's day, where a twin of 5.0.0 looks |
| 5.0.0 has paid the one with the hidden date | A dated transaction whose stamp is on another day also looks for the mark `undated` around that day. What 4.0.0 paid has no mark, so near the switch the id is tried |
| The copy has lost its date altogether | A dated transaction that is stamped on another day leaves the mark `stamped` there. Only undated ones look for it |
| A `TxId` has neither date nor stamp | It could find nothing, so it is never paid anew. A transaction that a `TxId` names looks for the id with no day, in case 5.0.0 paid that |
| A UETR's hidden date lies after its agent's move, so the former bank pays it and the new bank pays the plain copy | No bank pays it anew unless both days give the same bank |
| A return with no `RtrId` comes in another message, with its date hidden or lost | The mark of no date is a twin of every date's |

A sender that dates every transaction never meets either mark, so its `TxId` can be used again each day. A transaction that is stamped on its date leaves the same names as before.

**Rejected.** A dated transaction could have looked for the plain names of its stamp's day. That holds an honest sender whose `TxId` was used on that day too. Leaving all names on both days needs up to 18, and a seal has room for 11.

**What is left.** What 5.0.0 has paid left no mark on the day of its stamp, which has [an entry of its own](copy-with-no-date.md). A sender that always hides its date, and stamps after that date, can have a reused `TxId` held, as under 5.0.0.

**Tests.** `LostElementsTest` generates the pairs for pacs.008 and pacs.009: ten ways to give the date, five stamps, four sets of names, and each other element dropped, empty, blank or moved. `RewrittenResendsApiTest` has the first case and the returns.
