# Which customer a message means

**Problem.** Release 3.0.0 keyed an account by bank and number, and a member by its id alone. Three messages to account 12345678, at two sort codes and with two
issuers, all paid one ledger account. A payment to an Australian branch paid the British sort code with the same digits. It also ignored `InstdAgt` and `SttlmMtd`.
Of 13 messages that were written to differ in such ways, it paid 13.

## Where the qualifiers go

| Option | Why, or why not |
|---|---|
| In the identifier, as `990001/12345678` | 3.0.0 would read it and match nothing, which is safe. But account numbers may hold any character, so it needs escaping, in a file that people edit in spreadsheets |
| A new type of row | 3.0.0 does not start with one |
| **Optional columns** | Chosen. 3.0.0 starts with them and warns. It does not start once one number has two customers, so going back takes the old file |

A qualified row's key is the bare key with its cells behind it, so the index keeps 32 bytes a row. A file notes whether it has qualifiers, and in which columns `*`.
One with neither costs one hash for a lookup, as before.

## What an empty cell fits

"Anything" keeps every old directory working, and keeps the bug: the second customer is the one that nobody listed. "Nothing" stops every bank that sends a sort code.
The rule is between them: a row may leave out what cannot tell customers apart, which is the bank's only BIC, its only member id, `BBAN` and `CACC`. `*` is the bank's own word that the rest does not matter.

One public sample gives `SchmeNm` `ACCOUNT_ID`, and so waits beside a bare row. Letting an empty `scheme` or `account_type` fit anything would pay it, but nothing tells that label from
a customer's or a telephone number that equals another's account. It takes one `*` in the row, and a wrong credit cannot be taken back.

A move must not change what a bare row fits. A member id that moved to a bank with none became its only one, and paid that bank's own customer of the same number. So did the one that stayed behind.

The first idea was to reject what fits no row. But a row that only lacks a qualifier is usually right, and a rejection is final, so an upgrade would have used up good payments' ids.
Those wait instead, as `ambiguous_payee` or `ambiguous_payer`.

A `member` row with no system has the same trouble: `200000` could be British or Australian, and FedNow's messages always state `USABA`. Taking the country from the bank's BIC fails for banks with none,
and changes when the BIC does. The ledger's currency is in the genesis, and begins with its country, so that decides. The euro has no country, so there such a row needs its system, or a listed BIC beside it in the message.

## The new elements refuse nothing

The fields that were already read give 400 when they are too long or given twice. Treating the new ones alike would have given 400 for a message that 3.0.0 paid. They become a text that names nothing instead,
which is an obstacle like any other, and an obstacle never hides what an id has already done.

## Settlement methods

`COVE` announces what a pacs.009 pays. Paying it here as well moves the money twice, so it is rejected. At first `INDA` and `INGA` were too, which stopped 4 of 10 public samples.
But with those the pacs.008 is itself the order to settle, and no second message moves the money. They are paid, as in 3.0.0.

## Encodings

| Option | Why, or why not |
|---|---|
| The header's charset before the declaration, as RFC 7303 has it | Whatever was paid so far was sealed by the declaration. Many clients also label UTF-8 as ISO-8859-1 |
| Read both ways, and take either content | An accent in an identifier gives the two readings two ids, so a resend could pay again |
| **Read as declared, and refuse a doubt** | Chosen. It also covers a file or a request with no label, since other encodings are hardly ever sound UTF-8 |

## Instant payments

SCT Inst gives 7 s for the answer, and has the payer refunded at 10 s. A block made at 10 s is answered too late, so the default is 7 s. An ordinary credit transfer may carry an `AccptncDtTm` that is hours old, so the limit needs `LclInstrm` to say `INST`.
