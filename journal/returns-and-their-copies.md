# When a return may be called rejected

A bank that hears `RJCT` for a return sends it again under a new `RtrId`, or books the money back. So the rejection must hold for every copy of it.
It held only for one id. A return's id comes from its payment's id and its name, and until the payment was found, the text of its quote stood in for that id.
Rejections were written under that stand-in, and answers named it. A copy that quoted the payment otherwise never looked there.

**The rule.** A return has no id until its payment is known, because it gives the payment's id or because exactly one credit fits. Only then can it be rejected, and only then does an answer name an id.
It is also not rejected while a *like* has paid or can: another return of the same payment and amount, where either has no `RtrId`. The row of claims shows those at no cost to a return that pays.

All options were weighed by argument, and none was timed.

| Question | Option | Outcome |
|---|---|---|
| A quote with no UETR finds nothing | `NOOR` if the `TxId` is whole | The agent or the date may be a fallback, and the credit may come later under a UETR |
| | `NOOR` for a place | A sender's own reference can look like one |
| | **`PDNG`, `unknown_without_uetr`** | Chosen. A mistyped `TxId` now never gets a final status, but the same `RtrId` serves once it is corrected |
| An unknown UETR finds nothing | Never `NOOR` | No return of an unknown payment would ever end |
| | **`NOOR`, unless a return with this name and amount set out with no UETR** | Chosen. It costs such a return one more cancel, and so one more round of the ledger |
| The id in a pending answer | The text's, with `cancel` following pointers | A cancel that wins the race stops only that spelling |
| | **None** | Chosen. A bank cannot give up a return by `TxId` during an outage, when no cancel could be certified anyway |
| One `RtrId` for the whole bank | A name in the seal | Banks use one `RtrId` for several payments, and those would be held |

**How the clients show a paid id.** The first try was a fourth status, `ALREADY_PAID`. A program that tests for `ACSC` and `PDNG` and refunds otherwise would have refunded on it. It is now `PDNG` with that code.

**Wrong guesses.**
- A rejection took its names from the credit, so `NOOR`, `AGNT` and `AC03` took none. An independent test of the fix had a copy without its `RtrId` pay after each. The names now come from the id that is quoted.
- The agent of a return's own debtor was compared with the credited bank. The public CBPR+ return names another agent there, so only the account is compared.
- Making an id beside other names decide the return's id looked simpler. But a text that an earlier release rejected would then have been paid, and its proof would have failed.

**What is left.** A copy with another `RtrId`, one with a new `MsgId` that has also gained a `RtrId` or another date, and one whose remaining names are another payment's cannot be told from a second return. A copy with an invented UETR that arrives before its original is `NOOR`, and the original still pays.
