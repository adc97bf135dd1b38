# A ceremony voids a reservation, and the payee is credited twice

**Found by** an attempt to break [the model of version 5](../window.md#an-attempt-to-break-it), which let every ceremony end the acceptances of version 4. It is open.

**How it shows.** A ceremony voids a payment by message together with its payee's reservation. The payee then reserves the payment for a second bank, which pays. The first bank's
[voided batch is ordered again](voided-batch-ordered-again.md), and the payee is credited twice. The simulator shows this in one run, with honest leaders and a deadline that outlasts the ceremony.

It takes a ceremony that voids the payee's certificate, a second bank that offers the same payment, and a first payer whose gateways stay down.

**Cause.** Under version 4 of the rules a ceremony closes no bank's chain, and only the reservation told the payee of its acceptance.

**Why it is open.** No cure was found that keeps these rules.

| Idea | Why it is no cure |
|---|---|
| Wait until ledger time has passed the gateway's own clock | That covers only the deadlines that ended during the ceremony. One can lie 61 minutes ahead, so every payee would have to refuse messages for that long |
| Remember reservations on the payee's disk | A bank that still had them would have reported them, unless it stayed away |
| Wait until every bank has opened a new chain | A bank may stay down. And a voided opening can itself be ordered again, with the batches that follow it |
| Members refuse to vote for batches of old chains | They cannot tell a voided opening from a new one, and a local condition on an inherited block stops the ledger |

**The cure.** Under version 5 the restart's block closes every chain, and an opening names the branch. The ledger has that now, but only tests can reach the version.

**Tests.** The two cases of `VoidedReservationTest` under version 4 are expected to fail. The same run credits once under version 5, and a voided opening applies again only under version 4.
