# A payment was made without a clear yes, and rejections were lost

**How it showed.** A pacs.002 accepted one message as a group, and its only transaction, of another message, was paid. `ACTC` and `ACWP` paid too. A group's rejection beside any transaction was dropped with a 200, and one `PDNG` among many verdicts lost them all. A rejection after an acceptance got a bare `ACSC`.

**Cause.** The reader turned each row into yes or no by itself, and threw on anything else. It had no place for a status that is neither, for a group, or for two rows about one payment.

**Cure.** `Stance` sorts every code of the two external code sets. `VerdictReader` reads each row and group apart, and `Hearing` collects the objections of a whole request before it takes a yes. Each status that changes nothing gets a reason and advice from `NotTaken`.

**Choices.**

- `ACTC` is an acceptance in FedNow's and RTP's samples, and a technical receipt in the standard. A bank that means yes gets a 400 at its first test. One that means a receipt would have accepted everything unseen. So it is no yes.
- `ACWP` is refused. Paying and passing it on needs a field in the signed verdict and in the seal, since a resend must hear it too, and so a new version of the rules. For the same reason a later `BLCK` reaches only its own gateway, which answers 409 and asks for a return.
- A group's `RJCT` beside some of its transactions rejects the rest too, as the standard says. A system that answers each offer alone sees the bulk's `MsgId`, and may not mean that. An `OrgnlNbOfTxs` that counts only its rows spares the rest.

**Test.** `VerdictsApiTest`.
