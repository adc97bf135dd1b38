# A payment was made though its report objected

**How it showed.** Each of these reports paid its offer:

- A group's `ACCP` over a transaction with `<TxSts><Cd>RJCT</Cd></TxSts>`.
- A yes beside a rejection that names the payment by its UETR or message and has an unreadable reason.
- A yes with a reason in another shape, such as `<Rsn>AC04</Rsn>`.
- A plain yes beside one that names another account.
- A group's `ACCP` whose `NbOfTxsPerSts`, or a second group of the same message, gave another status.
- A yes whose own `OrgnlMsgNmId` was `pacs.004`, under a group that gave the `MsgId`.

**Cause.** The reader took what it did not understand for absent, and an absent status or reason lets a yes through. An unreadable row kept only its `ref`.

**Cure.** A status that holds elements is malformed, anything in `StsRsnInf` but its originator and its notes is a reason, and an unreadable row keeps each name that can be read. A group's yes counts as `PART` unless all that the report says of that message is a yes. A count alone does not stop a transaction's own yes, since a report may count only its rejections. It does if it covers all of `OrgnlNbOfTxs`.

**Test.** `VerdictsApiTest`.
