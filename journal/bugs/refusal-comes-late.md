# A gateway refused later than 2 s into an outage

**Found by** a model-run attempt to hold the fault run to the promised 2 s. It had allowed 5.

**How it showed.** In two fault runs on a loaded machine, writes that were sent 2.15 and 2.18 s into the outage were still `pending`. In 40 simulated outages of four members, a writer said that it could pay for up to 2.4 s, and a spare for up to 3.6 s. Every answer was true.

**Cause.** A gateway counted from when it checked its newest certificate, and not from when that was made. An idle one passes over most, and then fetches the last by a poll. A spare hears of it later still.

**Fix.** `Pulse` dates each new certificate. One that members pushed is new. One that was fetched is dated by the ledger time that has passed since the one before, and the first of a life by the gateway's own clock. So a gateway that starts in an outage no longer takes writes for 2 s either.

Ledger time alone had been rejected earlier, since a block is certified long after its time in an overload, and gateways would refuse while the ledger runs. So no certificate is dated before the last news. That also undoes a wrong clock at the second certificate.

**What is left.** A model-run test of the clients showed that pushes which waited in a socket, or answer a new subscription, are still dated now. So a gateway that wakes or reconnects in an outage takes writes for 2 s. `norDoesOneThatWakesInIt` is expected to fail.

**Test.** `PromptRefusalTest`, for a writer, a spare and a gateway that starts in the outage: 24 of its 36 cases failed before.
