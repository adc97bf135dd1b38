# A second verdict at the other gateway could overrule the first

**Found by** two independent tests, of the clients and of a record of calls.

**How it showed.** A bank accepted an offer at one gateway and then rejected it at the other. Both calls said that the verdict was taken, and the payer heard the rejection. In other runs a payment was made after its rejection had been taken.

**Cause.** A verdict was only in the memory of the gateway that took it.

**Cure.** `TwinVerdicts` gives each verdict to the twins, and answers its call only once it is known to count. [The decision](../verdicts-at-twins.md) has the options, the cost and what is left.

**Test.** `TwinVerdictsTest`.
