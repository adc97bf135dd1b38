# A payer could fit two offers to one verdict with 2^64 work

**Found by** reading, after the seal had been made longer.

**How it showed.** A ref had 128 bits, and the payer chooses all that it is made of. A system's verdict, a signed one and an outcome name an offer by that alone. No collision was made.

**Cause.** It was written in hexadecimal, and must fit the 35 characters of `AcctSvcrRef`.

**Fix.** From version 4 of the rules a ref has 200 bits, in 34 letters and digits, and covers the whole seal. The offer says which kind it has, and a transfer shows it by the length of its seal, so only one ref is ever told as paid.

| Not chosen | Why |
|---|---|
| Signing the whole digest, and holding one offer under a ref at a time | The payer sends one offer to each of the payee's gateways. The system takes them for one, and its verdict accepts the other |
| Taking each ref on the payee's chain before the offer is shown | An offer costs its payer nothing, and would use up the payee's share of the log |
| A ref that is keyed by the payee | Its gateways would need one secret for ever. If they differed, a credit would be told under a ref that no offer had |

**A slip.** A resend after the switch first got a long ref, and so was a second offer that needed a second verdict. A message that is stamped before the switch now keeps its short one.

**Cost.** A ref has upper and lower case, and takes 17 more bytes in a letter and 9 in a ticket. A message that is stamped after the switch has two refs if a gateway that knew of no switch offered it and another paid it. Only the second is `ACSC`.

**Test.** `RefsTest`, `CaseTest`.
