# A paid transfer was answered `conflict`

**Found by** a model-run check of a record of requests, and a model-run test of the gateways.

**How it showed.** A cut-off writer held an operation that a takeover then voided. It answered `conflict` to the transfer that did apply under that id,
and `linked_id_reused` to a paid group, for which the manual says to pay again under new ids.

**Cause.** Admission took an operation in the outbox for a fact.

**Fix.** A conflict with an open operation waits for that batch's certificate. If the life ends first, the write is admitted again like any other.
While new ids are being turned away it is `pending` at once, since a later life could otherwise sign it ahead of them.

Beside it, a writer took the positions that its spare had already answered for open ones, and so never accepted that request's label.

**Test.** `OpenConflictsTest`.

**Cost.** Such a conflict takes a certificate's time, and is `pending` without a quorum.
