# A copy of a paid payment ends as too late

Found by the [final record](../final-record.md), 12 times in one run of 129,000 orders, of which about 1,000 raced a copy with another id. An independent record met it in all nine of its runs.

A payer sent one transaction with its UETR, and at about the same time without it. Both were offered. One was paid. The other ended as
`RJCT TM01`, `not_paid_in_time`, always at a later height, and its row in the cursor said `release`. Some of those copies had been answered with
`PDNG`, `possible_duplicate` before, which tells the bank not to refund. The ledger paid each payment once.

**Cause.** A copy that has been overtaken is cancelled with `AM05`, `paid_under_another_id`, by `OfferErrands.settled`. That needs the offer's
ticket, which only the attempt that made the offer has. An attempt that ends as pending, as with `no_quorum`, drops the ticket, and so does a
gateway that dies. A resend then finds the original, but does not know that an offer is out. After the deadline the payee asks, and
`Vouchers` cancels the id as not paid in time. It has only the ticket, whose 32 bytes of seal lack the names by which a copy is found.

[An earlier fix](ticket-took-anothers-outcome.md) noted the case of a lost gateway. The manual did not, and the cursor's `release` makes it matter more.

**Fix.** `Vouchers` reads the offer's text from the record, and ends it as a late resend would. That finds a copy that has paid, and otherwise [takes the payment's names](../one-fate.md).
If the text is lost too, it cancels the id alone. The payee then hears `TM01`, which is true of its offer. The payer hears no `RJCT` from such a cancel until a resend has taken the names.

| Other cure | Why not |
|---|---|
| Every `not_paid_in_time` says `investigate` | Each lost gateway would send hundreds of plain rejections to a person |
| A resend that finds the original cancels its own id | A held copy could then never be paid, even once a person has found that it is another payment |

**Tests.** `SharedFateApiTest.anAbandonedOfferWhoseCopyHasPaidEndsAsADuplicate` and `StatusRequestsApiTest.oneWhoseTextIsLostIsNotRejectedForItsPayer`.
