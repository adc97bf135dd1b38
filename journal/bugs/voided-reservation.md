# A ceremony voids a reservation, and the payee is credited twice

**Found by** an attempt to break [the model of version 5](../window.md#an-attempt-to-break-it), which let every ceremony end the acceptances of version 4. It is open.

**How it shows.** A ceremony voids a payment by message together with its payee's reservation. The payee then reserves the payment for a second bank, which pays. The first bank's
[voided batch is ordered again](voided-batch-ordered-again.md), and the payee is credited twice. The simulator shows this in one run, with honest leaders and a deadline that outlasts the ceremony.

It takes a ceremony that voids the payee's certificate, a second bank that offers the same payment, and a first payer whose gateways stay down.

**Cause.** Under version 4 of the rules a ceremony closes no bank's chain, and only the reservation told the payee of its acceptance.

**Why it is open.** No cure was found that keeps these rules and every other promise.

| Idea | Why it is no cure |
|---|---|
| Wait until ledger time has passed the gateway's own clock | That covers only the deadlines that ended during the ceremony. One can lie 61 minutes ahead, so every payee would have to refuse messages for that long |
| Remember reservations on the payee's disk | A bank that still had them would have reported them, unless it stayed away |
| Wait until every bank has opened a new chain | A bank may stay down. And a voided opening can itself be ordered again, with the batches that follow it |
| Members refuse to vote for batches of old chains | They cannot tell a voided opening from a new one, and a local condition on an inherited block stops the ledger |

**An attempt to refute that.** Version 4 can be made to credit once, but each way gives up something that the manual promises. None was built.

| Idea | What holds | What it gives up |
|---|---|---|
| Governors suspend each bank that stays down, and every other bank revokes the payment keys that it had. Payees wait for that, or for 61 minutes | It answers the third row above, since neither a suspended bank's batch nor a revoked key's applies. In the simulator the rival paid, and the suspended bank's voided batch paid nothing. Reinstated at once it did pay, and after its deadline it did not. The revocation was only read in the code | Messages stop after every ceremony until all banks have acted or been suspended. A payee of 5.0.0 does not wait |
| Payees wait for 61 minutes from the ledger's stop, and not from their own start | No acceptance is later than the stop, so the ceremony's own time counts towards the wait | It rests on the reports' clocks, and a quick ceremony still stops messages for most of an hour |
| A payer signs a transfer with a short deadline, whatever its message has | A ceremony that takes longer outlasts every voided transfer | An outage then declines a transfer for good before the message's deadline. A payer of 5.0.0 still signs long ones |
| An opening names the branch in its 8 random bytes, and members take no batch of an older chain | So members can tell a voided opening, against the fourth row. They already keep batches that they cannot read from their blocks | Every member and gateway must run the new build first, or an honest one backs what the others refuse. That is a version of the rules without its gate |
| The restart's block leaps 61 minutes ahead | Every voided deadline has passed | So has every new one, until the clocks catch up |

The argument therefore stands for the product, though not for its operators. Governors can close the gap for a bank that stays down, by suspending it for 61 minutes before any payee's gateway serves messages.

**The cure.** Under version 5 the restart's block closes every chain, and an opening names the branch. The ledger has that now, but only tests can reach the version.

**Tests.** The two cases of `VoidedReservationTest` under version 4 are expected to fail. The same run credits once under version 5, and a voided opening applies again only under version 4.
